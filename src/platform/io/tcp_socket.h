#pragma once

// Every socket returned here is non-blocking and has TCP_NODELAY. Failures throw std::system_error.

#include "core/base/socket_address.h"
#include "platform/io/file_descriptor.h"

namespace vuora {

/// The MSS for an MTU of 576. TCP options take up to 40 of these bytes.
inline constexpr int kMinTcpSegmentSize = 536;
inline constexpr std::size_t kMinTcpPayloadSize = kMinTcpSegmentSize - 40;

[[nodiscard]] FileDescriptor open_tcp_listener(const SocketAddress& address);

/// Returns a socket that is not connected yet.
[[nodiscard]] FileDescriptor open_outgoing_tcp_socket(int family);
/// Returns false if the kernel lacks the algorithm `name` or does not allow it. Always false on Windows.
[[nodiscard]] bool select_congestion_control(int socket, std::string_view name);
/// Call for each accepted socket, because the congestion control of its route overrides that of the listener.
void select_unpaced_congestion_control(int socket);

/// On Linux, limits both directions to kMinTcpSegmentSize. Call it before connecting.
void select_min_segment_size(int socket);
/// Returns whether the peer's kernel went on acknowledging long after a request that has had no answer for
/// `unanswered_time`, as when the path drops only large segments. Always false on Windows.
[[nodiscard]] bool is_tcp_answer_overdue(int socket, Duration unanswered_time);
/// Returns the time since the peer's last acknowledgment. Always 0 on Windows.
[[nodiscard]] Duration get_tcp_silence(int socket);
/// Always false on Windows.
[[nodiscard]] bool has_unacknowledged_segments(int socket);

/// The socket becomes writable when the attempt ends. If it failed, the first send fails.
/// With `reports_icmp_errors`, call finish_tcp_connect before any other use of the socket.
[[nodiscard]] FileDescriptor start_tcp_connect(const SocketAddress& address, bool reports_icmp_errors = false);
/// Returns the error number of the attempt that has ended, or 0. On Linux, a firewall's ICMP error gives EHOSTUNREACH,
/// so that ECONNREFUSED means a reset.
[[nodiscard]] int finish_tcp_connect(int socket, const SocketAddress& address);

/// Blocks until `socket` reports one of the poll `events` or an error. Returns false if `deadline` comes first.
[[nodiscard]] bool wait_for_socket(int socket, short events, Timestamp deadline);

}  // namespace vuora
