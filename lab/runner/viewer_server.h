#pragma once

#include <filesystem>
#include <memory>
#include <span>
#include <string>
#include <thread>

namespace vuora {

class BoundedServer;

/// Serves the browser viewer's files over HTTP, as a broker's web server would. They contain no secret.
class ViewerServer {
 public:
  /// Throws if `address` cannot be bound.
  ViewerServer(std::string address, const std::filesystem::path& site_directory);
  ~ViewerServer();

  /// Returns the URL that opens the session of `token` through gateways on loopback.
  [[nodiscard]] std::string format_link(const std::string& token, std::span<const std::string> client_addresses) const;

 private:
  std::string address_;
  std::unique_ptr<BoundedServer> server_;
  std::jthread thread_;
};

}  // namespace vuora
