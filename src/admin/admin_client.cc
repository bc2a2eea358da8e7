#include "admin/admin_client.h"

#include "http/http_client.h"

namespace vuora {

bool is_gateway_ready(const std::string& admin_address) {
  HttpClient client("http://" + admin_address, {}, 1s, 1s);
  try {
    return client.send_request({"GET", "/readyz"}).status_code == kHttpOk;
  } catch (const std::runtime_error&) {
    return false;
  }
}

}  // namespace vuora
