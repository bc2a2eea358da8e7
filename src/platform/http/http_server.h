#pragma once

#include <filesystem>
#include <functional>
#include <map>
#include <memory>

#include "platform/http/http_types.h"

namespace vuora {

struct HttpServerConfig {
  std::string bind_address;
  std::filesystem::path token_file;        // Optional. Holds the bearer token that every request must carry.
  std::filesystem::path certificate_file;  // Optional. Enables HTTPS.
  std::filesystem::path private_key_file;
  /// Further connections wait in the kernel's listen queue.
  std::size_t max_connection_count = 1'024;
};

/// Throws InputError if a file that `config` names is unreadable or invalid.
void validate_server_files(const HttpServerConfig& config);

struct HttpRequest {
  std::string path_parameter;  // What matched {id} or {name}.
  std::map<std::string, std::string> query;
  std::string body;
};

struct HttpRoute {
  /// An HttpError becomes its status code, an InputError 400, and any other exception 500.
  std::function<HttpResponse(const HttpRequest&)> handle_request;
  bool is_public = false;  // Served without the bearer token.
  /// Other requests get 503 before they occupy the threads that urgent and public routes need.
  bool is_urgent = false;
};

/// By method and path, such as "POST /v1/sessions/{id}/end". {id} matches a segment that starts with a digit, and
/// {name} the rest of the path.
using HttpRoutes = std::map<std::string, HttpRoute>;

/// Serves routes on threads of its own. Without a token, it serves only the public routes.
class HttpServer {
 public:
  /// Throws if the address cannot be bound or a file is invalid.
  HttpServer(const HttpServerConfig& config, HttpRoutes routes);
  /// Waits for the requests in progress.
  ~HttpServer();

 private:
  class Listener;
  std::unique_ptr<Listener> listener_;
};

}  // namespace vuora
