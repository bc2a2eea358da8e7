#pragma once

#include <functional>
#include <memory>

#include "endpoint/endpoint_loop.h"
#include "io/file_descriptor.h"

namespace vuora {

/// A client's connected, non-blocking UDP socket. This is the only part of the endpoint with a Linux fast path.
class DatagramSocket {
 public:
  /// The arrival's bytes are valid only during the call.
  using Handler = std::function<void(const DatagramArrival& arrival, Timestamp now)>;

  /// Throws std::system_error.
  DatagramSocket(const SocketAddress& peer_address, const LinkOptions& options);

  [[nodiscard]] int get_socket() const { return socket_.get(); }
  /// A datagram that the kernel refuses is lost, as it could be in the network.
  void send_datagram(ByteView datagram) const;
  /// Reads a bounded number of datagrams, so the socket may still be readable afterwards.
  void receive_datagrams(const Handler& handle_datagram) const;

 private:
  void receive_batch(const Handler& handle_datagram) const;
  void receive_singly(const Handler& handle_datagram) const;

  FileDescriptor socket_;
  Route route_;
  bool uses_fast_path_ = false;
};

}  // namespace vuora
