#include "gateway/admin/admin_client.h"

#include <fmt/core.h>

#include <nlohmann/json.hpp>

#include "core/base/error.h"
#include "platform/io/file.h"

namespace vuora {
namespace {

constexpr Duration kConnectTimeout = 5s;
/// Covers a request to 1,000 silent gateways and an unreachable archive.
constexpr Duration kResponseTimeout = 60s;

/// Unlike format_json, it replaces no byte, because two account names could then become one.
std::string format_request_body(const Json& body) {
  try {
    return body.dump();
  } catch (const Json::type_error&) {
    throw InputError("the account name and the token must be UTF-8 text");
  }
}

}  // namespace

AdminClient::AdminClient(const AdminClientConfig& config)
    : client_(config.url, config.tls, kConnectTimeout, kResponseTimeout) {
  validate_url(config.url, true);
  if (!config.token_file.empty()) token_ = read_secret_file(config.token_file);
}

Json AdminClient::send_get(const std::string& path) { return send_call({"GET", path}); }

Json AdminClient::send_post(const std::string& path, const Json& body) {
  return send_call({"POST", path, format_request_body(body)});
}

Json AdminClient::send_delete(const std::string& path) { return send_call({"DELETE", path}); }

Json AdminClient::send_put(const std::string& path, const Json& body) {
  return send_call({"PUT", path, format_request_body(body)});
}

Json AdminClient::send_call(HttpCall call) {
  if (!token_.empty()) call.headers["Authorization"] = "Bearer " + token_;
  const HttpResponse response = client_.send_request(call);
  Json body = Json::parse(response.body, nullptr, false);
  if (response.status_code == kHttpOk && !body.is_discarded()) return body;
  if (!body.contains("error")) {
    throw std::runtime_error(fmt::format("{} got HTTP status {} with no JSON body", call.path, response.status_code));
  }
  const std::string message = body["error"];
  if (response.status_code < kHttpInternalError) throw InputError(message);
  throw std::runtime_error(message);
}

bool is_gateway_ready(const std::string& admin_address) {
  HttpClient client("http://" + admin_address, {}, 1s, 1s);
  try {
    return client.send_request({"GET", "/readyz"}).status_code == kHttpOk;
  } catch (const std::runtime_error&) {
    return false;
  }
}

}  // namespace vuora
