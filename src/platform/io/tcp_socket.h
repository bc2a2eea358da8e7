#pragma once

// Every socket returned here is non-blocking and has TCP_NODELAY. Failures throw std::system_error.

#include "core/base/socket_address.h"
#include "platform/io/file_descriptor.h"

namespace vuora {

[[nodiscard]] FileDescriptor open_tcp_listener(const SocketAddress& address);

/// Returns a socket that is not connected yet.
[[nodiscard]] FileDescriptor open_outgoing_tcp_socket(int family);

/// The socket becomes writable when the attempt ends. If it failed, the first send fails.
[[nodiscard]] FileDescriptor start_tcp_connect(const SocketAddress& address);

/// Blocks until `socket` reports one of the poll `events` or an error. Returns false if `deadline` comes first.
[[nodiscard]] bool wait_for_socket(int socket, short events, Timestamp deadline);

}  // namespace vuora
