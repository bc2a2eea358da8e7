#pragma once

#include <filesystem>
#include <functional>
#include <map>
#include <memory>

#include "core/base/time.h"
#include "platform/http/http_types.h"

namespace httplib {
class ClientImpl;
}

namespace vuora {

/// PEM files for an https:// URL. Each is optional.
struct TlsClientFiles {
  std::filesystem::path ca_file;  // Replaces the system's certificate authorities.
  std::filesystem::path certificate_file;
  std::filesystem::path private_key_file;
  /// Without `ca_file`, the server must present this file's first certificate, whatever its names and dates.
  std::filesystem::path pinned_certificate_file;
};

struct HttpCall {
  std::string method;
  std::string path;
  std::string body;  // JSON.
  std::map<std::string, std::string> headers;
  /// Optional. Receives the body of a 200 response as it arrives, in place of HttpResponse::body, and returns whether
  /// to continue. An exception fails the call.
  std::function<bool(std::string_view data)> receive_data;
};

/// Throws InputError unless `url` is http://host:port or https://host:port, or if a secret would cross the network
/// in cleartext.
void validate_url(std::string_view url, bool carries_secrets);

/// A blocking client of one server, which reuses its connection and verifies the server's certificate.
/// Thread-safe: concurrent requests run one after the other.
class HttpClient {
 public:
  /// Throws InputError if `url` or a file is invalid.
  HttpClient(const std::string& url, const TlsClientFiles& tls_files, Duration connect_timeout, Duration read_timeout);
  ~HttpClient();

  /// Throws std::runtime_error if no complete response arrives.
  HttpResponse send_request(const HttpCall& call);
  /// Makes the request in progress fail.
  void cancel_request();

 private:
  std::string url_;
  std::unique_ptr<httplib::ClientImpl> client_;
};

}  // namespace vuora
