#pragma once

#include <memory>
#include <vector>

#include "core/base/socket_address.h"
#include "core/base/time.h"

namespace boost::asio {
class io_context;  // NOLINT(readability-identifier-naming): Asio names it.
}

namespace vuora {

struct TcpProbe;

/// Detects that a client's host reaches a gateway only from another local address than that of its connection.
/// Connected sockets keep their local address, and the kernel does not report its loss. A new route alone proves
/// nothing: the default route that remains while a VPN reconnects may not reach the gateway.
class AddressChangeDetector {
 public:
  /// `socket` is the connection's UDP socket, which must outlive the detector.
  AddressChangeDetector(boost::asio::io_context& context, int socket, const SocketAddress& peer_address)
      : context_(context), socket_(socket), peer_address_(peer_address) {}

  /// Call after each sent datagram. Returns true if the gateway has accepted a TCP connection from the route's new
  /// source address, and none from the address of `socket`.
  [[nodiscard]] bool poll_address_change(Timestamp now);
  /// Call for each received datagram.
  void record_arrival();
  /// Call for each received stream record, which shows that the connection's address works.
  void record_stream_arrival() { has_stream_arrival_ = true; }

 private:
  /// Throws std::runtime_error if the host has no route or no free descriptor.
  void update_probes(Timestamp now);
  void cancel_probes();

  boost::asio::io_context& context_;
  int socket_;
  SocketAddress peer_address_;
  SocketAddress probed_address_;  // The source address of the last `new_address_probes_`.
  std::vector<std::shared_ptr<TcpProbe>> new_address_probes_;
  std::vector<std::shared_ptr<TcpProbe>> old_address_probes_;  // Empty if the host has lost that address.
  Timestamp check_time_ = kNever;                              // Set while a sent datagram has had no arrival after it.
  Timestamp probe_expiry_time_{};
  bool has_stream_arrival_ = false;  // Since the first of the present probes.
};

}  // namespace vuora
