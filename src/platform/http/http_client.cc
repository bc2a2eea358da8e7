#include "platform/http/http_client.h"

#include <fmt/core.h>
#include <httplib.h>

#include "core/base/error.h"
#include "platform/io/address.h"
#include "platform/io/socket_option.h"

namespace vuora {
namespace {

/// Of the calling thread's current request.
thread_local int certificate_error = X509_V_OK;

int record_certificate_error(int is_valid, X509_STORE_CTX* context) {
  if (is_valid == 0) certificate_error = X509_STORE_CTX_get_error(context);
  return is_valid;
}

std::string describe_error(httplib::Error error) {
  if (certificate_error != X509_V_OK) {
    return fmt::format(
        "the TLS handshake failed: the server's certificate is not trusted, or does not name this host ({})",
        X509_verify_cert_error_string(certificate_error));
  }
  switch (error) {
    case httplib::Error::Connection:
    case httplib::Error::ConnectionTimeout:
      return "cannot connect";
    case httplib::Error::Read:
      return "the connection closed or timed out";
    case httplib::Error::SSLConnection:
      return "the TLS handshake failed; check that the server uses HTTPS, and the certificates of both sides";
    default:
      return httplib::to_string(error) + " error";
  }
}

bool is_https_url(std::string_view url) { return url.starts_with("https://"); }

/// Returns the `host:port` of `url`.
std::string_view get_url_address(std::string_view url) {
  // The message omits the URL, because it may hold a password.
  if ((!is_https_url(url) && !url.starts_with("http://")) || url.find('@') != std::string_view::npos) {
    throw InputError("a URL must have the form http://host:port or https://host:port");
  }
  std::string_view address = url.substr(url.find("//") + 2);
  if (address.ends_with('/')) address.remove_suffix(1);
  return address;
}

/// Makes the first certificate in `path` the only trust anchor.
void pin_server_certificate(SSL_CTX* context, const std::filesystem::path& path) {
  const std::unique_ptr<BIO, decltype(&BIO_free)> file(BIO_new_file(path.c_str(), "r"), BIO_free);
  const std::unique_ptr<X509, decltype(&X509_free)> certificate(
      file ? PEM_read_bio_X509(file.get(), nullptr, nullptr, nullptr) : nullptr, X509_free);
  if (!certificate || X509_STORE_add_cert(SSL_CTX_get_cert_store(context), certificate.get()) != 1) {
    throw InputError("cannot load the PEM certificate " + path.string());
  }
  X509_VERIFY_PARAM_set_flags(SSL_CTX_get0_param(context), X509_V_FLAG_NO_CHECK_TIME);
}

void require_host_name(SSL_CTX* context, const std::string& host) {
  X509_VERIFY_PARAM* parameters = SSL_CTX_get0_param(context);
  if (X509_VERIFY_PARAM_set1_ip_asc(parameters, host.c_str()) == 1) return;
  const std::string name = host.ends_with('.') ? host.substr(0, host.size() - 1) : host;
  if (name.empty() || X509_VERIFY_PARAM_set1_host(parameters, name.data(), name.size()) != 1) {
    throw InputError(host + " is not a valid host name");
  }
}

std::unique_ptr<httplib::ClientImpl> create_tls_client(const HostAndPort& address, const TlsClientFiles& files) {
  auto client = std::make_unique<httplib::SSLClient>(address.host, address.port);
  SSL_CTX* context = client->ssl_context();
  // By default, OpenSSL trusts only a chain that ends in a self-signed certificate.
  X509_VERIFY_PARAM_set_flags(SSL_CTX_get0_param(context), X509_V_FLAG_PARTIAL_CHAIN);
  // httplib itself would omit the intermediate certificates.
  if (!files.certificate_file.empty() &&
      (SSL_CTX_use_certificate_chain_file(context, files.certificate_file.c_str()) != 1 ||
       SSL_CTX_use_PrivateKey_file(context, files.private_key_file.c_str(), SSL_FILETYPE_PEM) != 1 ||
       SSL_CTX_check_private_key(context) != 1)) {
    throw InputError(fmt::format("cannot load the PEM client certificate {} with the private key {}",
                                 files.certificate_file.string(), files.private_key_file.string()));
  }
  // Leaves the verification to OpenSSL's handshake, because httplib compares names case-sensitively.
  client->enable_server_certificate_verification(false);
  SSL_CTX_set_verify(context, SSL_VERIFY_PEER, record_certificate_error);
  if (files.ca_file.empty() && !files.pinned_certificate_file.empty()) {
    pin_server_certificate(context, files.pinned_certificate_file);
    return client;
  }
  if (files.ca_file.empty()) {
    SSL_CTX_set_default_verify_paths(context);
  } else if (SSL_CTX_load_verify_file(context, files.ca_file.c_str()) != 1) {
    throw InputError("cannot load a PEM certificate authority from " + files.ca_file.string());
  }
  require_host_name(context, address.host);
  return client;
}

}  // namespace

void validate_url(std::string_view url, bool carries_secrets) {
  const std::string_view address = get_url_address(url);
  std::ignore = split_address(address);
  if (carries_secrets && !is_https_url(url) && !is_loopback_address(address)) {
    throw InputError(fmt::format("{} would carry credentials over the network in cleartext; use https://", url));
  }
}

HttpClient::HttpClient(const std::string& url, const TlsClientFiles& tls_files, Duration connect_timeout,
                       Duration read_timeout)
    : url_(url.substr(0, url.find_last_not_of('/') + 1)) {
  // httplib's own URL parser does not accept an IPv6 address that contains a letter.
  const HostAndPort address = split_address(get_url_address(url));
  client_ = is_https_url(url) ? create_tls_client(address, tls_files)
                              : std::make_unique<httplib::ClientImpl>(address.host, address.port);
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
  HttpResponse response;
  bool is_receiving = true;
  request.response_handler = [&](const httplib::Response& head) {
    response.status_code = head.status;
    return true;
  };
  request.content_receiver = [&](const char* data, std::size_t size, std::uint64_t, std::uint64_t) {
    try {
      if (call.receive_data && response.status_code == kHttpOk) {
        is_receiving = call.receive_data({data, size});
      } else {
        response.body.append(data, size);
      }
    } catch (const std::exception&) {
      receiver_error = std::current_exception();
    }
    return is_receiving && !receiver_error;
  };
  certificate_error = X509_V_OK;
  const httplib::Result result = client_->send(request);
  if (receiver_error) std::rethrow_exception(receiver_error);
  // httplib fails on the trailer fields that end etcd's error responses, after it has read the whole body.
  if (!result && is_receiving && response.status_code == kHttpOk) {
    throw std::runtime_error(
        fmt::format("{} {}{} failed: {}", call.method, url_, call.path, describe_error(result.error())));
  }
  return response;
}

void HttpClient::cancel_request() { client_->stop(); }

}  // namespace vuora
