#include "platform/http/http_server.h"

#include <fmt/core.h>
#include <openssl/crypto.h>

#include <atomic>
#include <future>
#include <nlohmann/json.hpp>
#include <thread>

#include "core/base/error.h"
#include "platform/http/bounded_server.h"
#include "platform/io/address.h"
#include "platform/io/file.h"
#include "platform/io/process_settings.h"
#include "platform/io/socket_option.h"
#include "platform/io/thread_group.h"

namespace vuora {
namespace {

/// The largest valid request is a token renewal of a few hundred bytes.
constexpr std::size_t kMaxBodySize = 16'384;
constexpr std::size_t kMinTokenSize = 16;
constexpr int kHttpContentTooLarge = 413;

/// Runs each connection on a new thread, or on the accepting thread while the system refuses one.
class ConnectionThreads final : public httplib::TaskQueue {
 public:
  explicit ConnectionThreads(std::size_t max_count) : max_count_(max_count), threads_(max_count) {}

  void enqueue(std::function<void()> serve_connection) override {
    while (threads_.count_running_tasks() >= max_count_) std::this_thread::sleep_for(5ms);
    if (!threads_.try_start_task(serve_connection)) serve_connection();
  }

  void shutdown() override { threads_.wait_for_tasks(); }

 private:
  std::size_t max_count_;
  ThreadGroup threads_;
};

std::unique_ptr<httplib::Server> create_server(const HttpServerConfig& config) {
  return std::make_unique<BoundedServer>(config.certificate_file, config.private_key_file);
}

/// Returns the expected Authorization header, which is empty without a `token_file`.
std::string read_authorization(const std::filesystem::path& token_file) {
  if (token_file.empty()) return "";
  const std::string token = read_secret_file(token_file);
  if (token.size() < kMinTokenSize) {
    throw InputError(
        fmt::format("the token in {} must have at least {} characters", token_file.string(), kMinTokenSize));
  }
  if (std::ranges::any_of(token, [](unsigned char character) { return character < ' ' && character != '\t'; })) {
    throw InputError(fmt::format("the token in {} has a control character; save it as UTF-8", token_file.string()));
  }
  return "Bearer " + token;
}

/// Returns the key of the request's route, and the value of {id} or {name}.
std::pair<std::string, std::string> split_route(const httplib::Request& request, const HttpRoutes& routes) {
  std::string key = (request.method == "HEAD" ? "GET" : request.method) + " " + request.path;
  for (const auto& [route_key, route] : routes) {
    const std::size_t offset = route_key.find("{name}");
    if (offset != std::string::npos && key.starts_with(std::string_view(route_key).substr(0, offset)))
      return {route_key, key.substr(offset)};
  }
  if (key.find('{') != std::string::npos) return {};
  for (std::size_t start = key.find('/') + 1; start != 0; start = key.find('/', start) + 1) {
    if (std::isdigit(static_cast<unsigned char>(key[start])) == 0) continue;
    const std::string parameter = key.substr(start, key.find('/', start) - start);
    return {key.replace(start, parameter.size(), "{id}"), parameter};
  }
  return {key, ""};
}

HttpResponse create_error_response(int status_code, const char* message) {
  const nlohmann::json body{{"error", message}};
  return {status_code, body.dump(-1, ' ', false, nlohmann::json::error_handler_t::replace) + "\n"};
}

/// Writes the result of `compute_response`, if it has one, or its exception. Returns whether it wrote anything.
bool write_response(httplib::Response& output, const std::function<std::optional<HttpResponse>()>& compute_response) {
  std::optional<HttpResponse> response;
  try {
    response = compute_response();
  } catch (const HttpError& error) {
    response = create_error_response(error.status_code, error.what());
  } catch (const InputError& error) {
    response = create_error_response(kHttpBadRequest, error.what());
  } catch (const std::exception& error) {
    response = create_error_response(kHttpInternalError, error.what());
  }
  if (!response) return false;
  output.status = response->status_code;
  output.set_content(response->body, response->content_type);
  if (output.status == kHttpUnauthorized) output.set_header("WWW-Authenticate", "Bearer");
  return true;
}

}  // namespace

class HttpServer::Listener {
 public:
  Listener(const HttpServerConfig& config, HttpRoutes routes)
      : routes_(std::move(routes)),
        authorization_(read_authorization(config.token_file)),
        max_connection_count_(config.max_connection_count),
        server_(create_server(config)) {
    configure_server();
    bind_socket(config.bind_address);
    thread_ = std::async(std::launch::async, [this] {
      set_thread_name("http");
      server_->listen_after_bind();
    });
  }

  ~Listener() {
    // httplib ignores a stop that precedes the start of its accept loop.
    while (!server_->is_running()) {
      if (thread_.wait_for(1ms) == std::future_status::ready) return;
    }
    server_->stop();
  }

 private:
  void configure_server() {
    server_->new_task_queue = [this] { return new ConnectionThreads(max_connection_count_); };
    server_->set_payload_max_length(kMaxBodySize).set_tcp_nodelay(true);
    // Runs before the body is read, so only an authorized request for a known route reaches the handler below.
    server_->set_pre_routing_handler([this](const httplib::Request& request, httplib::Response& response) {
      const bool is_handled = write_response(response, [&] {
        check_headers(request);
        return request.has_header("Content-Length") ? std::nullopt : std::optional(dispatch_request(request));
      });
      return is_handled ? httplib::Server::HandlerResponse::Handled : httplib::Server::HandlerResponse::Unhandled;
    });
    const auto handle_request = [this](const httplib::Request& request, httplib::Response& response) {
      write_response(response, [&] { return dispatch_request(request); });
    };
    server_->set_error_handler([](const httplib::Request&, httplib::Response& response) {
      if (!response.body.empty()) return;
      const std::string message =
          response.status == kHttpContentTooLarge
              ? fmt::format("the request body exceeds {} bytes, or {} without the Content-Type application/json",
                            kMaxBodySize, CPPHTTPLIB_REQUEST_URI_MAX_LENGTH)
              : "the request is malformed, incomplete or too long";
      write_response(response, [&] { return create_error_response(response.status, message.c_str()); });
    });
    server_->Get(".*", handle_request)
        .Post(".*", handle_request)
        .Put(".*", handle_request)
        .Delete(".*", handle_request);
  }

  void bind_socket(const std::string& address) {
    // Replaces httplib's SO_REUSEPORT, under which two gateways would share one port unnoticed.
    server_->set_socket_options([this](int socket) {
      set_socket_option(socket, SOL_SOCKET, SO_REUSEADDR, 1);
      socket_ = socket;
    });
    const auto [host, port] = split_address(format_address(resolve_address(address)));
    check_system_call(server_->bind_to_port(host, port) ? 0 : -1, "bind " + address);
    check_system_call(::listen(socket_, SOMAXCONN), "listen on " + address);  // httplib's backlog is 5.
  }

  void check_headers(const httplib::Request& request) const {
    const auto route = routes_.find(split_route(request, routes_).first);
    if (route == routes_.end()) {
      throw HttpError(kHttpNotFound, "no route matches this method and path");
    }
    if (!route->second.is_public) authorize_request(request);
    if (request.is_multipart_form_data()) throw InputError("the request body must be a JSON object");
    // httplib does not apply kMaxBodySize to chunked or compressed bodies.
    if (request.has_header("Transfer-Encoding") || request.has_header("Content-Encoding")) {
      throw InputError("the body must have a Content-Length, and no Transfer-Encoding or Content-Encoding");
    }
  }

  void authorize_request(const httplib::Request& request) const {
    const std::string header = request.get_header_value("Authorization");
    const auto matches_header = [&](const std::string& text) {
      return header.size() == text.size() && CRYPTO_memcmp(header.data(), text.data(), header.size()) == 0;
    };
    // httplib percent-decodes every header.
    if (authorization_.empty() ||
        (!matches_header(authorization_) && !matches_header(httplib::detail::decode_url(authorization_, false)))) {
      throw HttpError(kHttpUnauthorized, "the bearer token is missing or wrong");
    }
  }

  [[nodiscard]] HttpResponse dispatch_request(const httplib::Request& request) const {
    const auto [key, path_parameter] = split_route(request, routes_);
    // `request.params` also holds a body with curl's default Content-Type.
    httplib::Params query;
    if (const std::size_t offset = request.target.find('?'); offset != std::string::npos) {
      httplib::detail::parse_query_text(request.target.substr(offset + 1), query);
    }
    const HttpRequest input{path_parameter, {query.begin(), query.end()}, request.body};
    if (input.query.size() < query.size() && !routes_.at(key).is_public)
      throw InputError("a query parameter is repeated");
    return call_route(routes_.at(key), input);
  }

  [[nodiscard]] HttpResponse call_route(const HttpRoute& route, const HttpRequest& request) const {
    if (route.is_public || route.is_urgent) return route.handle_request(request);
    const std::size_t max_count = max_connection_count_ * 7 / 8;
    const std::size_t request_count = ++ordinary_request_count_;
    const auto decrement_count = [](std::atomic<std::size_t>* count) { --*count; };
    const std::unique_ptr<std::atomic<std::size_t>, decltype(decrement_count)> guard(&ordinary_request_count_);
    if (request_count <= max_count) return route.handle_request(request);
    throw HttpError(kHttpUnavailable,
                    fmt::format("{} other requests are in progress; repeat this one on another gateway", max_count));
  }

  HttpRoutes routes_;
  std::string authorization_;
  std::size_t max_connection_count_;
  mutable std::atomic<std::size_t> ordinary_request_count_ = 0;
  std::unique_ptr<httplib::Server> server_;
  int socket_ = -1;
  std::future<void> thread_;
};

void validate_server_files(const HttpServerConfig& config) {
  read_authorization(config.token_file);
  create_server(config);
}

HttpServer::HttpServer(const HttpServerConfig& config, HttpRoutes routes)
    : listener_(std::make_unique<Listener>(config, std::move(routes))) {}

HttpServer::~HttpServer() = default;

}  // namespace vuora
