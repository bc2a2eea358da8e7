#pragma once

#include "platform/io/udp_socket.h"

namespace vuora {

/// A worker's UDP socket on the desktop port, which all of its desktops share. No call blocks.
class IngestSocket {
 public:
  explicit IngestSocket(FileDescriptor socket);

  [[nodiscard]] int get_descriptor() const { return socket_.get(); }

  /// `batch_size` is that of `receiver`.
  [[nodiscard]] std::span<const ReceivedSegments> receive_batch(UdpReceiver& receiver, std::size_t batch_size);
  /// Returns whether the last batch since clear_backlog was full.
  [[nodiscard]] bool has_backlog() const { return backlog_arrival_time_ != kNever; }
  void clear_backlog() { backlog_arrival_time_ = kNever; }
  /// Returns about how long the oldest unread datagram has waited.
  [[nodiscard]] Duration get_input_delay(Timestamp now) const { return now - std::min(backlog_arrival_time_, now); }
  /// Returns how many datagrams the socket has dropped because its buffer was full.
  [[nodiscard]] std::uint64_t get_drop_count() const { return total_drop_count_; }

  /// `source` is the address that the desktop dialled, which is the only one that its socket accepts.
  void queue_datagram(ByteView datagram, const SocketAddress& destination, const SocketAddress& source);
  /// Sends the queued datagrams with one system call. One that the kernel refuses is lost.
  void flush_datagrams();

 private:
  struct QueuedDatagram {
    std::size_t size = 0;
    SocketAddress destination;
    SocketAddress source;
  };

  FileDescriptor socket_;
  bool is_wildcard_bound_;
  Timestamp backlog_arrival_time_ = kNever;
  std::uint32_t drop_count_ = 0;  // The kernel's, which wraps.
  std::uint64_t total_drop_count_ = 0;
  ByteVector queued_bytes_;
  std::vector<QueuedDatagram> queue_;
  std::vector<OutgoingSegments> batch_;
  UdpSender sender_;
};

}  // namespace vuora
