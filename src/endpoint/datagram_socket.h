#pragma once

#include <functional>
#include <memory>

#include "endpoint/endpoint_loop.h"
#include "platform/io/file_descriptor.h"

namespace vuora {

/// A connected, non-blocking UDP socket. This is the only part of the endpoint with a Linux fast path.
class DatagramSocket {
 public:
  /// The arrival's bytes are valid only during the call.
  using Handler = std::function<void(const DatagramArrival& arrival, Timestamp now)>;

  /// Throws std::system_error.
  DatagramSocket(const SocketAddress& peer_address, const ConnectionOptions& options);

  [[nodiscard]] int get_socket() const { return socket_.get(); }
  /// A datagram that the kernel refuses is lost, as it could be in the network.
  void send_datagram(ByteView datagram) const;
  /// Reads every queued datagram. Under a flood it stops after one receive buffer's worth.
  void receive_datagrams(const Handler& handle_datagram);
  /// Returns the cumulative overflow counter. If the platform has none, it rises whenever a read finds the buffer full.
  [[nodiscard]] std::uint32_t get_drop_count() const;
  /// Returns that counter if the platform has one and no datagram is queued.
  [[nodiscard]] std::optional<std::uint32_t> read_final_drop_count() const;

 private:
  /// These return the least buffer space that they freed, or 0 if the socket is empty.
  [[nodiscard]] std::size_t receive_batch(const Handler& handle_datagram) const;
  [[nodiscard]] std::size_t receive_datagram(const Handler& handle_datagram) const;

  FileDescriptor socket_;
  Route route_;
  std::size_t max_queued_size_;
  std::uint32_t full_buffer_count_ = 0;
  bool uses_fast_path_ = false;
  bool has_drop_counter_ = false;
};

}  // namespace vuora
