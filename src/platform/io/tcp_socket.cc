#include "platform/io/tcp_socket.h"

#ifdef __linux__
#include <linux/sockios.h>
#include <sys/ioctl.h>
#endif

#include <algorithm>

#include "platform/io/address.h"
#include "platform/io/clock.h"
#include "platform/io/socket_option.h"

namespace vuora {
namespace {

FileDescriptor open_tcp_socket(int family) {
  FileDescriptor socket = open_nonblocking_socket(family, SOCK_STREAM);
  set_socket_option(socket.get(), IPPROTO_TCP, TCP_NODELAY, 1);  // Accepted sockets inherit it.
  return socket;
}

void set_icmp_error_reporting([[maybe_unused]] int socket, [[maybe_unused]] int family,
                              [[maybe_unused]] bool is_enabled) {
#ifdef __linux__
  const bool is_ipv6 = family == AF_INET6;
  set_socket_option<int>(socket, is_ipv6 ? IPPROTO_IPV6 : IPPROTO_IP, is_ipv6 ? IPV6_RECVERR : IP_RECVERR, is_enabled);
#endif
}

}  // namespace

bool select_congestion_control([[maybe_unused]] int socket, [[maybe_unused]] std::string_view name) {
#ifdef __linux__
  return ::setsockopt(socket, IPPROTO_TCP, TCP_CONGESTION, name.data(), name.size()) == 0;
#else
  return false;
#endif
}

/// Where BBR is the system's default, it paces each frame and so delays it (journal/endpoint-loop.md).
/// It also stops a tunnel for 200 ms every 10 s, to measure the round trip.
/// An unprivileged process may select CUBIC only if the system allows it, but Reno always.
void select_unpaced_congestion_control(int socket) {
  for (const std::string_view name : {"cubic", "reno"}) {
    if (select_congestion_control(socket, name)) return;
  }
}

FileDescriptor open_tcp_listener(const SocketAddress& address) {
  sockaddr_storage storage{};
  const socklen_t length = encode_sockaddr(address, storage);
  FileDescriptor socket = open_tcp_socket(storage.ss_family);
  set_socket_option(socket.get(), SOL_SOCKET, SO_REUSEADDR, 1);
  select_unpaced_congestion_control(socket.get());  // Accepted sockets inherit it.
  const std::string operation = "listen on TCP address " + format_address(address);
  check_system_call(::bind(socket.get(), reinterpret_cast<const sockaddr*>(&storage), length), operation);
  check_system_call(::listen(socket.get(), SOMAXCONN), operation);
  return socket;
}

FileDescriptor open_outgoing_tcp_socket(int family) {
  FileDescriptor socket = open_tcp_socket(family);
  select_unpaced_congestion_control(socket.get());
  return socket;
}

void select_min_segment_size([[maybe_unused]] int socket) {
#ifdef __linux__
  set_socket_option(socket, IPPROTO_TCP, TCP_MAXSEG, kMinTcpSegmentSize);
#endif
}

bool is_tcp_answer_overdue([[maybe_unused]] int socket, [[maybe_unused]] Duration unanswered_time) {
#ifdef __linux__
  constexpr Duration kAnswerTimeout = 150ms;
  return unanswered_time - get_tcp_silence(socket) >= kAnswerTimeout;
#else
  return false;
#endif
}

Duration get_tcp_silence([[maybe_unused]] int socket) {
#ifdef __linux__
  return get_socket_option<tcp_info>(socket, IPPROTO_TCP, TCP_INFO).tcpi_last_ack_recv * 1ms;
#else
  return {};
#endif
}

bool has_unacknowledged_segments([[maybe_unused]] int socket) {
#ifdef __linux__
  // Unlike tcpi_unacked, this includes the bytes that the kernel could not transmit, as when it has no route.
  int queued_size = 0;
  check_system_call(::ioctl(socket, SIOCOUTQ, &queued_size), "read the send queue's size");
  return queued_size > 0;
#else
  return false;
#endif
}

FileDescriptor start_tcp_connect(const SocketAddress& address, bool reports_icmp_errors) {
  sockaddr_storage storage{};
  const socklen_t length = encode_sockaddr(address, storage);
  FileDescriptor socket = open_outgoing_tcp_socket(storage.ss_family);
  if (reports_icmp_errors) set_icmp_error_reporting(socket.get(), storage.ss_family, true);
  const std::string operation = "connect to " + format_address(address);
  const int result = ::connect(socket.get(), reinterpret_cast<const sockaddr*>(&storage), length);
  if (result < 0 && errno != EINPROGRESS) check_system_call(result, operation);
  return socket;
}

int finish_tcp_connect(int socket, const SocketAddress& address) {
  int error = get_socket_option<int>(socket, SOL_SOCKET, SO_ERROR);
#ifdef __linux__
  // The buffer is not empty, because qemu-user answers an empty read with 0 instead of an error.
  if (char byte = 0; ::recv(socket, &byte, 1, MSG_ERRQUEUE) >= 0) error = EHOSTUNREACH;
#endif
  sockaddr_storage storage{};
  encode_sockaddr(address, storage);
  set_icmp_error_reporting(socket, storage.ss_family, false);  // A transient error would close the connection.
  return error;
}

bool wait_for_socket(int socket, short events, Timestamp deadline) {
  while (true) {
    const Duration timeout = std::clamp<Duration>(deadline - get_monotonic_time(), 0s, 1h);
    const auto timeout_ms = static_cast<int>(std::chrono::ceil<std::chrono::milliseconds>(timeout).count());
    if (poll_socket(socket, events, timeout_ms)) return true;
    if (timeout_ms == 0) return false;
  }
}

}  // namespace vuora
