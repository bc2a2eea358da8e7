#include "endpoint/http_proxy.h"

#include <fmt/core.h>
#include <openssl/evp.h>

#include <boost/algorithm/string.hpp>
#include <charconv>

#include "core/base/error.h"
#include "core/base/parse_number.h"

namespace vuora {
namespace {

constexpr std::size_t kMaxProxyResponseSize = 16'384;
constexpr std::uint16_t kDefaultProxyPort = 80;

std::string read_variable(const char* name, const char* alternative_name) {
  for (const char* value : {std::getenv(name), std::getenv(alternative_name)}) {
    if (value != nullptr && *value != '\0') return boost::trim_copy(std::string(value));
  }
  return {};
}

/// Splits an address whose port is optional. Returns nothing if it is malformed.
std::optional<HostAndPort> parse_authority(std::string_view text, std::uint16_t default_port) {
  const bool has_port = !text.ends_with(']') && text.find(':') != std::string_view::npos;
  try {
    return has_port ? split_address(text) : split_address(fmt::format("{}:{}", text, default_port));
  } catch (const InputError&) {
    return std::nullopt;
  }
}

/// Returns whether `host` is `domain` or one of its subdomains.
bool is_in_domain(const std::string& host, const std::string& domain) {
  const auto normalize_name = [](const std::string& name) {
    return "." + boost::trim_copy_if(name, boost::is_any_of("*."));
  };
  return boost::iends_with(normalize_name(host), normalize_name(domain), std::locale::classic());
}

/// `network` is an IP address with an optional prefix length.
bool is_in_network(const SocketAddress& address, const std::string& network) {
  const std::size_t separator = network.find('/');
  const std::optional<SocketAddress> prefix = parse_numeric_address({.host = network.substr(0, separator)});
  const std::size_t max_length = 8 * address.ip.size();
  const std::optional<std::size_t> length =
      separator == std::string::npos ? max_length : parse_number<std::size_t>(network.substr(separator + 1));
  if (!prefix || prefix->ip_version != address.ip_version || !length || *length > max_length) return false;
  for (std::size_t bit = 0; bit < *length; ++bit) {
    if (((address.ip[bit / 8] ^ prefix->ip[bit / 8]) & (0x80 >> (bit % 8))) != 0) return false;
  }
  return true;
}

bool matches_exclusion(const HostAndPort& target, const std::string& exclusion) {
  if (exclusion.empty()) return false;
  const std::optional<SocketAddress> address = parse_numeric_address(target);
  if (exclusion == "*" || (address && is_in_network(*address, exclusion))) return true;
  const std::optional<HostAndPort> excluded = parse_authority(exclusion, target.port);
  if (!excluded || excluded->port != target.port) return false;
  return address ? is_in_network(*address, excluded->host) : is_in_domain(target.host, excluded->host);
}

/// A `%` that starts no escape sequence stands for itself.
std::string decode_percent_escapes(std::string_view text) {
  std::string result;
  while (!text.empty()) {
    std::uint8_t byte = 0;
    const bool is_escape = text.size() >= 3 && text[0] == '%' &&
                           std::from_chars(&text[1], text.data() + 3, byte, 16).ptr == text.data() + 3;
    result += is_escape ? static_cast<char>(byte) : text[0];
    text.remove_prefix(is_escape ? 3 : 1);
  }
  return result;
}

std::string encode_base64(std::string_view text) {
  ByteVector result((4 * ((text.size() + 2) / 3)) + 1);
  result.resize(EVP_EncodeBlock(result.data(), view_as_bytes(text).data(), static_cast<int>(text.size())));
  return std::string(view_as_text(result));
}

}  // namespace

ProxySettings read_proxy_environment() {
  return {.url = read_variable("https_proxy", "HTTPS_PROXY"), .exclusions = read_variable("no_proxy", "NO_PROXY")};
}

bool is_proxied(const ProxySettings& settings, const HostAndPort& target) {
  if (settings.url.empty()) return false;
  std::vector<std::string> exclusions;
  boost::split(exclusions, "localhost,127.0.0.0/8,::1,0.0.0.0,::," + settings.exclusions, boost::is_any_of(", "));
  return std::ranges::none_of(exclusions, [&](const std::string& entry) { return matches_exclusion(target, entry); });
}

std::optional<HttpProxy> parse_proxy_url(std::string_view url) {
  constexpr std::string_view kScheme = "http://";
  if (boost::istarts_with(url, kScheme)) {
    url.remove_prefix(kScheme.size());
  } else if (url.find("://") != std::string_view::npos) {
    return std::nullopt;
  }
  std::string credentials;
  if (const std::size_t separator = url.rfind('@'); separator != std::string_view::npos) {
    credentials = decode_percent_escapes(url.substr(0, separator));
    if (credentials.find(':') == std::string::npos) credentials += ':';
    url.remove_prefix(separator + 1);
  }
  const std::optional<HostAndPort> address = parse_authority(url.substr(0, url.find('/')), kDefaultProxyPort);
  if (!address) return std::nullopt;
  return HttpProxy{.address = *address, .credentials = credentials};
}

std::string format_connect_request(const HttpProxy& proxy, const HostAndPort& target) {
  const std::string host = target.host.find(':') == std::string::npos ? target.host : "[" + target.host + "]";
  const std::string authorization =
      proxy.credentials.empty() ? "" : "Proxy-Authorization: Basic " + encode_base64(proxy.credentials) + "\r\n";
  return fmt::format("CONNECT {0}:{1} HTTP/1.1\r\nHost: {0}:{1}\r\n{2}\r\n", host, target.port, authorization);
}

std::optional<int> parse_connect_response(std::string_view response) {
  constexpr std::string_view kVersionPrefix = "HTTP/1.";
  constexpr std::size_t kStatusOffset = kVersionPrefix.size() + 2;
  if (response.size() > kMaxProxyResponseSize) return 0;
  while (kVersionPrefix.starts_with(response.substr(0, kVersionPrefix.size()))) {
    const std::size_t header_size = std::min(response.find("\n\r\n"), response.find("\n\n"));
    if (header_size == std::string_view::npos) return std::nullopt;
    const int status_code = parse_number<std::uint16_t>(response.substr(kStatusOffset, 3)).value_or(0);
    if (status_code / 100 != 1) return status_code;
    response.remove_prefix(response.find('\n', header_size + 1) + 1);
  }
  return 0;
}

}  // namespace vuora
