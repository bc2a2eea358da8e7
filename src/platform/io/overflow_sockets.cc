#include "platform/io/overflow_sockets.h"

#include "core/protocol/datagram_prefix.h"
#include "platform/io/address.h"
#include "platform/io/socket_option.h"
#include "platform/io/udp_socket.h"

namespace vuora {
namespace {

/// Longer than the 3 s for which the kernel holds datagrams while ARP or neighbor discovery is unanswered.
constexpr Duration kOverflowIdleTimeout = 5s;

}  // namespace

std::optional<int> OverflowSockets::find_or_open_socket(const SocketAddress& destination, Timestamp now) {
  auto entry = entries_.find(destination);
  if (entry == entries_.end()) {
    try {
      entry = entries_.emplace(destination, Entry{.socket = open_sibling_socket()}).first;
    } catch (const std::system_error&) {
      return std::nullopt;
    }
  }
  entry->second.last_use_time = now;
  return entry->second.socket.get();
}

void OverflowSockets::close_idle_sockets(Timestamp now) {
  if (now < next_cleanup_time_) return;
  next_cleanup_time_ = now + kOverflowIdleTimeout;
  std::erase_if(entries_, [&](const auto& entry) { return now - entry.second.last_use_time >= kOverflowIdleTimeout; });
}

FileDescriptor OverflowSockets::open_sibling_socket() const {
  const SocketAddress address = get_local_address(shared_socket_);
  // The kernel doubles the buffer size, so a destination may have two full bursts queued.
  FileDescriptor socket = open_udp_socket(address, {.receive_buffer_bytes = kMaxBurstSize,
                                                    .send_buffer_bytes = kMaxBurstSize,
                                                    .enable_gro = false,
                                                    .reuse_port = true,
                                                    .report_errors = true});
  const auto copy_option = [&](int level, int option) {
    set_socket_option(socket.get(), level, option, get_socket_option<int>(shared_socket_, level, option));
  };
  copy_option(IPPROTO_IP, IP_TOS);
  if (address.ip_version == IpVersion::v6) copy_option(IPPROTO_IPV6, IPV6_TCLASS);
  return socket;
}

}  // namespace vuora
