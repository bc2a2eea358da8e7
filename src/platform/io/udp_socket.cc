#include "platform/io/udp_socket.h"

#include <netinet/in.h>
#include <netinet/udp.h>

// Needs struct timespec from the headers above.
#include <linux/errqueue.h>
#include <linux/sock_diag.h>

#include <cstring>

#include "platform/io/address.h"
#include "platform/io/clock.h"
#include "platform/io/clock_pair.h"
#include "platform/io/socket_option.h"

namespace vuora {
namespace {

/// Another peer's ICMP error fails one call even when the error queue had no room for it, so a call is repeated.
constexpr int kMaxSendAttempts = 3;

void set_buffer_size(int socket, int privileged_option, int option, int size) {
  if (::setsockopt(socket, SOL_SOCKET, privileged_option, &size, sizeof(size)) != 0) {
    set_socket_option(socket, SOL_SOCKET, option, size);
  }
}

template <typename Value>
Value read_control_value(const cmsghdr* control) {
  Value value;
  std::memcpy(&value, CMSG_DATA(control), sizeof(value));
  return value;
}

template <typename Value>
void append_control_value(msghdr& header, int level, int type, const Value& value) {
  auto* control = reinterpret_cast<cmsghdr*>(static_cast<char*>(header.msg_control) + header.msg_controllen);
  control->cmsg_len = CMSG_LEN(sizeof(value));
  control->cmsg_level = level;
  control->cmsg_type = type;
  std::memcpy(CMSG_DATA(control), &value, sizeof(value));
  header.msg_controllen += CMSG_SPACE(sizeof(value));
}

void append_source_address(msghdr& header, const SocketAddress& source) {
  if (source.ip_version == IpVersion::v4) {
    in_pktinfo information{};
    std::memcpy(&information.ipi_spec_dst, source.ip.data(), sizeof(in_addr));
    append_control_value(header, IPPROTO_IP, IP_PKTINFO, information);
  } else {
    in6_pktinfo information{};
    std::memcpy(&information.ipi6_addr, source.ip.data(), sizeof(in6_addr));
    append_control_value(header, IPPROTO_IPV6, IPV6_PKTINFO, information);
  }
}

/// The kernel stamps datagrams with the wall clock.
Timestamp convert_kernel_time(timespec kernel_time, const ClockPair<WallTime>& clocks) {
  constexpr Duration kMaxAge = 60s;  // A negative or greater age means that the wall clock was stepped.
  const Duration age = clocks.other_time - WallTime{(kernel_time.tv_sec * 1s) + Duration{kernel_time.tv_nsec}};
  return age < 0ns || age > kMaxAge ? clocks.monotonic_time : clocks.monotonic_time - age;
}

ReceivedSegments parse_message(mmsghdr& message, const ClockPair<WallTime>& clocks) {
  msghdr& header = message.msg_hdr;
  ReceivedSegments result{.bytes = {static_cast<std::uint8_t*>(header.msg_iov->iov_base), message.msg_len},
                          .segment_size = message.msg_len,
                          .source = decode_sockaddr(*static_cast<const sockaddr_storage*>(header.msg_name)),
                          .arrival_time = clocks.monotonic_time};
  for (cmsghdr* control = CMSG_FIRSTHDR(&header); control != nullptr; control = CMSG_NXTHDR(&header, control)) {
    if (control->cmsg_level == SOL_UDP && control->cmsg_type == UDP_GRO) {
      result.segment_size = read_control_value<int>(control);
    } else if (control->cmsg_level == SOL_SOCKET && control->cmsg_type == SO_TIMESTAMPNS) {
      result.arrival_time = convert_kernel_time(read_control_value<timespec>(control), clocks);
    } else if (control->cmsg_level == SOL_SOCKET && control->cmsg_type == SO_RXQ_OVFL) {
      result.drop_count = read_control_value<std::uint32_t>(control);
    } else if (control->cmsg_level == IPPROTO_IP && control->cmsg_type == IP_PKTINFO) {
      const in_addr address = read_control_value<in_pktinfo>(control).ipi_addr;
      std::memcpy(result.destination.ip.data(), &address, sizeof(address));
    } else if (control->cmsg_level == IPPROTO_IPV6 && control->cmsg_type == IPV6_PKTINFO) {
      const sockaddr_in6 address{.sin6_family = AF_INET6,
                                 .sin6_addr = read_control_value<in6_pktinfo>(control).ipi6_addr};
      sockaddr_storage storage{};
      std::memcpy(&storage, &address, sizeof(address));
      result.destination = decode_sockaddr(storage);
    }
  }
  return result;
}

}  // namespace

void configure_udp_socket(int socket, IpVersion ip_version, const UdpSocketOptions& options) {
  set_buffer_size(socket, SO_RCVBUFFORCE, SO_RCVBUF, options.receive_buffer_bytes);
  set_buffer_size(socket, SO_SNDBUFFORCE, SO_SNDBUF, options.send_buffer_bytes);
  set_socket_option(socket, SOL_SOCKET, SO_TIMESTAMPNS, 1);
  set_socket_option(socket, SOL_SOCKET, SO_RXQ_OVFL, 1);
  set_socket_option<int>(socket, SOL_SOCKET, SO_REUSEPORT, options.reuse_port);
  set_socket_option<int>(socket, SOL_UDP, UDP_GRO, options.enable_gro);
  // An IPv6 socket also carries IPv4, so it takes the options of both levels.
  set_socket_option(socket, IPPROTO_IP, IP_MTU_DISCOVER, IP_PMTUDISC_PROBE);
  set_socket_option<int>(socket, IPPROTO_IP, IP_RECVERR, options.report_errors);
  if (ip_version == IpVersion::v6) {
    set_socket_option(socket, IPPROTO_IPV6, IPV6_MTU_DISCOVER, IPV6_PMTUDISC_PROBE);
    set_socket_option<int>(socket, IPPROTO_IPV6, IPV6_RECVERR, options.report_errors);
    set_socket_option<int>(socket, IPPROTO_IPV6, IPV6_RECVPKTINFO, options.report_destination);
  } else {
    set_socket_option<int>(socket, IPPROTO_IP, IP_PKTINFO, options.report_destination);
  }
}

FileDescriptor open_udp_socket(const SocketAddress& address, const UdpSocketOptions& options) {
  sockaddr_storage storage{};
  const socklen_t length = encode_sockaddr(address, storage);
  FileDescriptor socket(
      check_system_call(::socket(storage.ss_family, SOCK_DGRAM | SOCK_NONBLOCK | SOCK_CLOEXEC, 0), "open UDP socket"));
  configure_udp_socket(socket.get(), address.ip_version, options);
  const std::string operation = "bind UDP address " + format_address(address);
  check_system_call(::bind(socket.get(), reinterpret_cast<const sockaddr*>(&storage), length), operation);
  return socket;
}

SocketBufferSizes get_buffer_sizes(int socket) {
  // The kernel doubles the requested size to cover its own bookkeeping.
  return {.receive_bytes = get_socket_option<int>(socket, SOL_SOCKET, SO_RCVBUF) / 2,
          .send_bytes = get_socket_option<int>(socket, SOL_SOCKET, SO_SNDBUF) / 2};
}

std::uint32_t get_socket_drop_count(int socket) {
  using MemoryInfo = std::array<std::uint32_t, SK_MEMINFO_VARS>;
  return get_socket_option<MemoryInfo>(socket, SOL_SOCKET, SO_MEMINFO)[SK_MEMINFO_DROPS];
}

std::size_t drain_error_queue(int socket) {
  std::size_t icmp_error_count = 0;
  while (true) {
    alignas(cmsghdr) std::array<char, 256> control_buffer{};
    msghdr header{.msg_control = control_buffer.data(), .msg_controllen = control_buffer.size()};
    if (::recvmsg(socket, &header, MSG_ERRQUEUE | MSG_DONTWAIT) < 0) return icmp_error_count;
    for (cmsghdr* control = CMSG_FIRSTHDR(&header); control != nullptr; control = CMSG_NXTHDR(&header, control)) {
      const bool is_error = (control->cmsg_level == IPPROTO_IP && control->cmsg_type == IP_RECVERR) ||
                            (control->cmsg_level == IPPROTO_IPV6 && control->cmsg_type == IPV6_RECVERR);
      if (is_error && read_control_value<sock_extended_err>(control).ee_origin != SO_EE_ORIGIN_LOCAL) {
        ++icmp_error_count;
      }
    }
  }
}

UdpReceiver::UdpReceiver(std::size_t batch_size, std::size_t buffer_size)
    : storage_(batch_size * buffer_size), slots_(batch_size), headers_(batch_size) {
  for (std::size_t index = 0; index < batch_size; ++index) {
    Slot& slot = slots_[index];
    slot.buffer = {.iov_base = &storage_[index * buffer_size], .iov_len = buffer_size};
    headers_[index].msg_hdr = {.msg_name = &slot.source,
                               .msg_namelen = sizeof(slot.source),
                               .msg_iov = &slot.buffer,
                               .msg_iovlen = 1,
                               .msg_control = slot.control.data(),
                               .msg_controllen = sizeof(slot.control)};
  }
}

std::span<const ReceivedSegments> UdpReceiver::receive_batch(int socket) {
  const auto receive_messages = [&] {
    return ::recvmmsg(socket, headers_.data(), headers_.size(), MSG_DONTWAIT, nullptr);
  };
  int message_count = receive_messages();
  if (message_count < 0 && errno != EAGAIN) message_count = receive_messages();
  results_.clear();
  if (message_count <= 0) return results_;
  const ClockPair clocks = read_clock_pair(get_monotonic_time, get_wall_time);
  for (mmsghdr& message : std::span(headers_).first(message_count)) {
    results_.push_back(parse_message(message, clocks));
    message.msg_hdr.msg_namelen = sizeof(Slot::source);
    message.msg_hdr.msg_controllen = sizeof(Slot::control);
  }
  return results_;
}

void UdpSender::send_batch(int socket, std::span<OutgoingSegments> batch) {
  if (overflow_sockets_ && !overflow_sockets_->is_empty()) overflow_sockets_->close_idle_sockets(get_monotonic_time());
  batch_messages_.slots.clear();
  for (OutgoingSegments& segments : batch) {
    segments.accepted_count = 0;
    segments.has_send_error = false;
    batch_messages_.add_segments(segments, segments.permits_segmentation);
  }
  batch_messages_.build_headers();
  const std::vector<Slot>& slots = batch_messages_.slots;
  for (std::size_t index = send_messages(socket, batch_messages_, 0); index < slots.size();
       index = send_messages(socket, batch_messages_, index)) {
    OutgoingSegments& segments = *slots[index].owner;
    retry_segments(socket, segments, errno);
    while (index < slots.size() && slots[index].owner == &segments) ++index;
  }
}

void UdpSender::retry_segments(int socket, OutgoingSegments& segments, int error_number) {
  bool uses_gso = segments.permits_segmentation && segments.bytes.size() > segments.segment_size;
  for (int failed_attempt_count = 0; error_number != ENOBUFS; error_number = errno) {
    if (error_number == EAGAIN) {
      if (!overflow_sockets_) return;
      const int overflow_socket =
          overflow_sockets_->find_or_open_socket(segments.destination, get_monotonic_time()).value_or(socket);
      if (std::exchange(socket, overflow_socket) == overflow_socket) return;
    } else if (uses_gso && (error_number == EIO || error_number == EINVAL)) {
      uses_gso = false;
    } else {
      const std::size_t drained_count = drain_error_queue(socket);
      icmp_error_count_ += drained_count;
      segments.has_send_error = drained_count == 0 && ++failed_attempt_count == kMaxSendAttempts;
      if (segments.has_send_error) return;
    }
    retry_messages_.slots.clear();
    retry_messages_.add_segments(segments, uses_gso);
    retry_messages_.build_headers();
    if (send_messages(socket, retry_messages_, 0) == retry_messages_.slots.size()) return;
  }
}

std::size_t UdpSender::send_messages(int socket, MessageList& messages, std::size_t index) {
  while (index < messages.slots.size()) {
    const int sent_count = send_call_(socket, &messages.headers[index], messages.headers.size() - index, MSG_DONTWAIT);
    if (sent_count <= 0) break;
    for (const Slot& slot : std::span(messages.slots).subspan(index, sent_count)) {
      slot.owner->accepted_count += count_segments(slot.buffer.iov_len, slot.owner->segment_size);
    }
    index += sent_count;
  }
  return index;
}

void UdpSender::MessageList::add_segments(OutgoingSegments& owner, bool uses_gso) {
  const std::size_t size = uses_gso ? owner.bytes.size() : owner.segment_size;
  for (std::size_t index = owner.accepted_count; index < count_segments(owner.bytes.size(), size); ++index) {
    const ByteView bytes = get_segment(owner.bytes, size, index);
    slots.push_back({.owner = &owner, .buffer = {const_cast<std::uint8_t*>(bytes.data()), bytes.size()}});
  }
}

void UdpSender::MessageList::build_headers() {
  headers.clear();
  for (Slot& slot : slots) {
    msghdr header{.msg_name = &slot.destination,
                  .msg_namelen = encode_sockaddr(slot.owner->destination, slot.destination),
                  .msg_iov = &slot.buffer,
                  .msg_iovlen = 1,
                  .msg_control = slot.control.data()};
    const OutgoingSegments& segments = *slot.owner;
    if (slot.buffer.iov_len > segments.segment_size) {
      append_control_value(header, SOL_UDP, UDP_SEGMENT, static_cast<std::uint16_t>(segments.segment_size));
    }
    if (segments.source != nullptr && segments.source->ip_version == segments.destination.ip_version) {
      append_source_address(header, *segments.source);
    }
    headers.push_back({.msg_hdr = header});
  }
}

}  // namespace vuora
