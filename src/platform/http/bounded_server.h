#pragma once

#include <httplib.h>

#include <filesystem>

#include "platform/http/server_certificate.h"

namespace vuora {

/// An httplib server that serves one request on each connection, and bounds its size and duration. httplib alone reads
/// a header of any length, for as long as bytes arrive, and its stop waits for that.
class BoundedServer final : public httplib::Server {
 public:
  /// Serves HTTPS unless `certificate_file` is empty. Throws InputError if a file is invalid.
  BoundedServer(std::filesystem::path certificate_file, std::filesystem::path private_key_file);

 private:
  bool process_and_close_socket(socket_t socket) override;

  ServerCertificate certificate_;
};

}  // namespace vuora
