#pragma once

#include "platform/http/http_client.h"
#include "platform/text/json_table.h"

namespace vuora {

struct AdminClientConfig {
  std::string url;
  std::filesystem::path token_file;  // Optional.
  TlsClientFiles tls;
};

/// A client of one gateway's admin API.
class AdminClient {
 public:
  explicit AdminClient(const AdminClientConfig& config);

  // These throw InputError if the gateway refuses the request, and std::runtime_error for any other failure.
  Json send_get(const std::string& path);
  Json send_post(const std::string& path, const Json& body);
  Json send_delete(const std::string& path);
  Json send_put(const std::string& path, const Json& body);

 private:
  Json send_call(HttpCall call);

  HttpClient client_;
  std::string token_;
};

/// Returns whether the gateway whose plain HTTP admin address is `host:port` accepts sessions.
[[nodiscard]] bool is_gateway_ready(const std::string& admin_address);

}  // namespace vuora
