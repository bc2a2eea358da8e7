#pragma once

// The choice of an HTTP proxy, and its CONNECT exchange (RFC 9110, section 9.3.6). No function here does I/O.

#include "platform/io/address.h"

namespace vuora {

struct ProxySettings {
  std::string url;         // [http://][USER:PASSWORD@]HOST[:PORT], or empty for no proxy.
  std::string exclusions;  // Comma-separated: `*`, domains and IP addresses with an optional port, and CIDR blocks.
};

struct HttpProxy {
  HostAndPort address;
  std::string credentials;  // USER:PASSWORD, or empty.
};

/// Reads HTTPS_PROXY and NO_PROXY. The lower-case names take precedence, as they do in curl.
[[nodiscard]] ProxySettings read_proxy_environment();

/// Returns whether `target` is reached through the proxy. A loopback address or `localhost` never is.
[[nodiscard]] bool is_proxied(const ProxySettings& settings, const HostAndPort& target);

/// Returns nothing if `url` is malformed or has another scheme than http.
[[nodiscard]] std::optional<HttpProxy> parse_proxy_url(std::string_view url);

/// `target` comes from split_address, so it holds no white space.
[[nodiscard]] std::string format_connect_request(const HttpProxy& proxy, const HostAndPort& target);

/// Returns the final status code, nothing while `response` is incomplete, and 0 if it is not HTTP or is too long.
[[nodiscard]] std::optional<int> parse_connect_response(std::string_view response);

}  // namespace vuora
