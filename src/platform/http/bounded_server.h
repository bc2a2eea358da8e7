#pragma once

#include <httplib.h>

#include <filesystem>
#include <mutex>

namespace vuora {

/// An httplib server that serves one request on each connection, and bounds its size and duration. httplib alone reads
/// a header of any length, for as long as bytes arrive, and its stop waits for that.
class BoundedServer final : public httplib::Server {
 public:
  /// Serves HTTPS unless `certificate_file` is empty. Throws InputError if a file is invalid. A renewed certificate
  /// applies from the next connection at which both files are valid.
  BoundedServer(std::filesystem::path certificate_file, std::filesystem::path private_key_file);

 private:
  bool process_and_close_socket(socket_t socket) override;
  /// Replaces the TLS context if the certificate has changed. Throws InputError if a file is invalid.
  void load_certificate();
  /// Returns null without HTTPS.
  std::shared_ptr<httplib::SSLServer> refresh_tls_context();

  std::filesystem::path certificate_file_;
  std::filesystem::path private_key_file_;
  std::timed_mutex load_mutex_;  // Held during file I/O, which may hang.
  std::string certificate_text_;
  bool has_load_failed_ = false;
  std::mutex context_mutex_;
  std::shared_ptr<httplib::SSLServer> tls_context_owner_;
};

}  // namespace vuora
