#pragma once

#include <sys/socket.h>

#include <optional>
#include <string>

#include "core/base/socket_address.h"

namespace vuora {

struct HostAndPort {
  std::string host;
  std::uint16_t port = 0;
};

/// Splits `host:port` or `[ipv6]:port`. Throws InputError.
[[nodiscard]] HostAndPort split_address(std::string_view text);
/// Returns nothing unless the host is an IP address. Never blocks.
[[nodiscard]] std::optional<SocketAddress> parse_numeric_address(const HostAndPort& address);
/// Resolves `host:port` or `[ipv6]:port`, which may block on DNS. Throws InputError.
[[nodiscard]] SocketAddress resolve_address(std::string_view text);
/// Returns whether `host_and_port` resolves to a loopback address. Throws InputError if it does not resolve.
[[nodiscard]] bool is_loopback_address(std::string_view host_and_port);
[[nodiscard]] std::string format_address(const SocketAddress& address);

/// Converts an IPv4-mapped IPv6 address to IPv4.
[[nodiscard]] SocketAddress decode_sockaddr(const sockaddr_storage& storage);
/// Returns the length of the address written to `storage`.
socklen_t encode_sockaddr(const SocketAddress& address, sockaddr_storage& storage);
[[nodiscard]] SocketAddress get_local_address(int socket);

}  // namespace vuora
