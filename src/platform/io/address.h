#pragma once

#include <optional>
#include <string>

#include "core/base/socket_address.h"
#include "platform/io/os.h"

namespace vuora {

struct HostAndPort {
  std::string host;
  std::uint16_t port = 0;
};

/// Splits `host:port` or `[ipv6]:port`. Throws InputError.
[[nodiscard]] HostAndPort split_address(std::string_view text);
/// Returns nothing unless the host is an IP address. Never blocks.
[[nodiscard]] std::optional<SocketAddress> parse_numeric_address(const HostAndPort& address);
/// Resolves `host:port` or `[ipv6]:port`, which may block on DNS. Throws InputError if `text` is malformed, and
/// std::runtime_error if the host does not resolve, which may be temporary.
[[nodiscard]] SocketAddress resolve_address(std::string_view text);
/// Returns the addresses of `host` that have `ip_version`, with port 0, or none on failure. May block on DNS.
[[nodiscard]] std::vector<SocketAddress> look_up_addresses(const std::string& host, IpVersion ip_version);
[[nodiscard]] bool is_loopback_address(const SocketAddress& address);
/// Returns whether `host_and_port` resolves to a loopback address. Throws as resolve_address.
[[nodiscard]] bool is_loopback_address(std::string_view host_and_port);
[[nodiscard]] std::string format_address(const SocketAddress& address);

/// Converts an IPv4-mapped IPv6 address to IPv4.
[[nodiscard]] SocketAddress decode_sockaddr(const sockaddr_storage& storage);
/// Returns the length of the address written to `storage`.
socklen_t encode_sockaddr(const SocketAddress& address, sockaddr_storage& storage);
[[nodiscard]] SocketAddress get_local_address(int socket);

}  // namespace vuora
