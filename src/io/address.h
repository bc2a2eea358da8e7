#pragma once

#include <sys/socket.h>

#include <string>

#include "base/socket_address.h"

namespace vuora {

/// Resolves `host:port` or `[ipv6]:port`, which may block on DNS. Throws InputError.
[[nodiscard]] SocketAddress resolve_address(std::string_view text);
[[nodiscard]] std::string format_address(const SocketAddress& address);

/// Converts an IPv4-mapped IPv6 address to IPv4.
[[nodiscard]] SocketAddress decode_sockaddr(const sockaddr_storage& storage);
/// Returns the length of the address written to `storage`.
socklen_t encode_sockaddr(const SocketAddress& address, sockaddr_storage& storage);
[[nodiscard]] SocketAddress get_local_address(int socket);

}  // namespace vuora
