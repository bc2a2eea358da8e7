#include "http/http_client.h"

#include <fmt/core.h>
#include <httplib.h>

#include "base/error.h"
#include "io/address.h"
#include "io/socket_option.h"

namespace vuora {
namespace {

std::string describe_error(httplib::Error error) {
  switch (error) {
    case httplib::Error::Connection:
    case httplib::Error::ConnectionTimeout:
      return "cannot connect";
    case httplib::Error::Read:
      return "the connection closed or timed out";
    case httplib::Error::SSLServerVerification:
      return "the server's certificate is not trusted, or does not name this host";
    default:
      return httplib::to_string(error) + " error";
  }
}

}  // namespace

bool is_loopback_address(std::string_view host_and_port) {
  const SocketAddress address = resolve_address(host_and_port);
  return address.ip_version == IpVersion::v4 ? address.ip[0] == IN_LOOPBACKNET
                                             : std::ranges::equal(address.ip, in6addr_loopback.s6_addr);
}

void validate_url(std::string_view url, bool carries_secrets) {
  const bool is_https = url.starts_with("https://");
  // The message omits the URL, because it may hold a password.
  if ((!is_https && !url.starts_with("http://")) || url.find('@') != std::string_view::npos) {
    throw InputError("a URL must have the form http://host:port or https://host:port");
  }
  std::string_view address = url.substr(url.find("//") + 2);
  if (address.ends_with('/')) address.remove_suffix(1);
  std::ignore = split_address(address);
  if (carries_secrets && !is_https && !is_loopback_address(address)) {
    throw InputError(fmt::format("{} would carry credentials over the network in cleartext; use https://", url));
  }
}

HttpClient::HttpClient(const std::string& url, const TlsClientFiles& tls_files, Duration connect_timeout,
                       Duration read_timeout)
    : url_(url.substr(0, url.find_last_not_of('/') + 1)) {
  validate_url(url, false);
  client_ = std::make_unique<httplib::Client>(url_, tls_files.certificate_file, tls_files.private_key_file);
  if (!client_->is_valid()) {
    throw InputError(fmt::format("cannot load the PEM client certificate {} with the private key {}",
                                 tls_files.certificate_file.string(), tls_files.private_key_file.string()));
  }
  if (!tls_files.ca_file.empty()) {
    if (!exists(tls_files.ca_file)) throw InputError(tls_files.ca_file.string() + " does not exist");
    client_->set_ca_cert_path(tls_files.ca_file);
  }
  client_->set_connection_timeout(connect_timeout);
  client_->set_write_timeout(connect_timeout);
  client_->set_read_timeout(read_timeout);
  client_->set_keep_alive(true);
  client_->set_tcp_nodelay(true);
  client_->set_socket_options([](int socket) {
    // Keeps a firewall from discarding the state of a quiet stream, and detects within 20 s that one did.
    set_socket_option(socket, SOL_SOCKET, SO_KEEPALIVE, 1);
    set_socket_option(socket, IPPROTO_TCP, TCP_KEEPIDLE, 10);
    set_socket_option(socket, IPPROTO_TCP, TCP_KEEPINTVL, 1);
  });
}

HttpClient::~HttpClient() = default;

HttpResponse HttpClient::send_request(const HttpCall& call) {
  httplib::Request request;
  request.method = call.method;
  request.path = call.path;
  request.body = call.body;
  request.headers.insert(call.headers.begin(), call.headers.end());
  request.set_header("Content-Type", "application/json");
  std::exception_ptr receiver_error;  // httplib is not exception-safe.
  if (call.receive_data) {
    request.content_receiver = [&](const char* data, std::size_t size, std::uint64_t, std::uint64_t) {
      try {
        call.receive_data({data, size});
      } catch (const std::exception&) {
        receiver_error = std::current_exception();
      }
      return !receiver_error;
    };
  }
  httplib::Result result = client_->send(request);
  if (receiver_error) std::rethrow_exception(receiver_error);
  if (!result) {
    throw std::runtime_error(
        fmt::format("{} {}{} failed: {}", call.method, url_, call.path, describe_error(result.error())));
  }
  return {result->status, std::move(result->body)};
}

void HttpClient::cancel_request() { client_->stop(); }

}  // namespace vuora
