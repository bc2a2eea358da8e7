#pragma once

// Batched Linux UDP I/O with segmentation offload. No call blocks, and none allocates once its buffers have grown.

#include <netinet/in.h>
#include <sys/socket.h>

#include <functional>
#include <vector>

#include "core/base/bytes.h"
#include "core/base/socket_address.h"
#include "platform/io/file_descriptor.h"
#include "platform/io/overflow_sockets.h"

namespace vuora {

struct UdpSocketOptions {
  int receive_buffer_bytes = 8'000'000;
  int send_buffer_bytes = 4'000'000;
  bool enable_gro = true;
  bool reuse_port = false;
  /// Makes a local queue drop fail the send call. ICMP errors then raise POLLERR until drain_error_queue reads them.
  bool report_errors = false;
  /// Sets ReceivedSegments::destination. There is then no room for GRO's segment size.
  bool report_destination = false;
};

struct SocketBufferSizes {
  int receive_bytes = 0;
  int send_bytes = 0;
};

/// Applies `options`, forbids IP fragmentation, and enables receive timestamps and the overflow counter.
void configure_udp_socket(int socket, IpVersion ip_version, const UdpSocketOptions& options);
/// Returns a configured, bound, non-blocking socket.
[[nodiscard]] FileDescriptor open_udp_socket(const SocketAddress& address, const UdpSocketOptions& options);
/// Returns the granted sizes. Without CAP_NET_ADMIN, net.core.rmem_max and wmem_max cap them.
[[nodiscard]] SocketBufferSizes get_buffer_sizes(int socket);
/// Returns the socket's cumulative overflow counter, which SO_RXQ_OVFL reports only with the next datagram.
[[nodiscard]] std::uint32_t get_socket_drop_count(int socket);
/// Empties the error queue, and returns the number of ICMP errors that it held.
std::size_t drain_error_queue(int socket);

/// Returns the number of datagrams in `size` bytes. An empty datagram counts as one.
[[nodiscard]] constexpr std::size_t count_segments(std::size_t size, std::size_t segment_size) {
  return size <= segment_size ? 1 : (size + segment_size - 1) / segment_size;
}

/// Returns datagram `index` of `bytes`, in which every datagram but the last has `segment_size` bytes.
template <typename Byte>
[[nodiscard]] std::span<Byte> get_segment(std::span<Byte> bytes, std::size_t segment_size, std::size_t index) {
  const std::size_t offset = index * segment_size;
  return bytes.subspan(offset, std::min(segment_size, bytes.size() - offset));
}

/// One read: a datagram, or several that GRO merged.
struct ReceivedSegments {
  MutableByteView bytes;
  std::size_t segment_size = 0;
  SocketAddress source;
  Timestamp arrival_time;        // The kernel's timestamp, on the monotonic clock.
  std::uint32_t drop_count = 0;  // Cumulative for the socket. A dropped GRO batch counts once.
  SocketAddress destination;     // Without a port. See UdpSocketOptions::report_destination.

  [[nodiscard]] std::size_t get_datagram_count() const { return count_segments(bytes.size(), segment_size); }
  [[nodiscard]] MutableByteView get_datagram(std::size_t index) const {
    return get_segment(bytes, segment_size, index);
  }
};

/// Receive buffers for any number of sockets on one thread.
class UdpReceiver {
 public:
  /// A socket with GRO needs the default `buffer_size`.
  explicit UdpReceiver(std::size_t batch_size, std::size_t buffer_size = 65'536);

  /// Makes one recvmmsg call. The result is valid until the next call. A pending ICMP error is skipped.
  [[nodiscard]] std::span<const ReceivedSegments> receive_batch(int socket);

 private:
  struct Slot {
    iovec buffer;
    sockaddr_storage source;
    alignas(cmsghdr) std::array<char, 96> control;
  };

  ByteVector storage_;
  std::vector<Slot> slots_;
  std::vector<mmsghdr> headers_;
  std::vector<ReceivedSegments> results_;
};

struct OutgoingSegments {
  ByteView bytes;                // At most 64 datagrams and 65,507 bytes.
  std::size_t segment_size = 0;  // Only the last datagram may be shorter.
  SocketAddress destination;
  std::size_t accepted_count = 0;         // Set by send_batch: the leading datagrams that the kernel accepted.
  const SocketAddress* source = nullptr;  // Optional. Only its IP address is used, if `destination` has that version.
  bool has_send_error = false;       // Set by send_batch if the others failed for any cause but a full buffer or queue.
  bool permits_segmentation = true;  // If false, each datagram is a message of its own.
};

/// Sends each datagram at most once, and reports exactly which ones the kernel accepted.
class UdpSender {
 public:
  using SendCall = std::function<int(int socket, mmsghdr* messages, unsigned count, int flags)>;

  explicit UdpSender(SendCall send_call = ::sendmmsg) : send_call_(std::move(send_call)) {}

  /// Makes send_batch use OverflowSockets while the buffer of `socket` is full. It must then be given no other socket.
  void enable_overflow_sockets(int socket) { overflow_sockets_.emplace(socket); }

  /// A failure for one destination does not affect the others. An element whose route refuses GSO is sent without it.
  void send_batch(int socket, std::span<OutgoingSegments> batch);

  /// Returns the ICMP errors that send_batch drained.
  [[nodiscard]] std::uint64_t get_icmp_error_count() const { return icmp_error_count_; }

 private:
  struct Slot {
    OutgoingSegments* owner;
    iovec buffer;
    sockaddr_storage destination;
    alignas(cmsghdr) std::array<char, CMSG_SPACE(sizeof(std::uint16_t)) + CMSG_SPACE(sizeof(in6_pktinfo))> control;
  };

  /// The argument of sendmmsg, with the memory that it points to.
  struct MessageList {
    /// Adds what the kernel has not accepted yet.
    void add_segments(OutgoingSegments& owner, bool uses_gso);
    void build_headers();

    std::vector<Slot> slots;
    std::vector<mmsghdr> headers;
  };

  /// Sends `messages` from `index` on. Returns their number, or the index of the first failure with errno set.
  std::size_t send_messages(int socket, MessageList& messages, std::size_t index);
  /// Sends what it can of an element that the kernel has refused with `error_number`.
  void retry_segments(int socket, OutgoingSegments& segments, int error_number);

  SendCall send_call_;
  std::uint64_t icmp_error_count_ = 0;
  MessageList batch_messages_;
  MessageList retry_messages_;
  std::optional<OverflowSockets> overflow_sockets_;
};

}  // namespace vuora
