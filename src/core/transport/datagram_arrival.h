#pragma once

#include "core/base/bytes.h"
#include "core/base/socket_address.h"
#include "core/protocol/datagram_prefix.h"

namespace vuora {

/// Names a WebTransport connection within one driver. 0 names none.
using QuicId = std::uint16_t;

/// How datagrams reach the peer.
struct Route {
  SocketAddress address;      // The peer's. For a tunnel, only `ip_version` is significant.
  bool is_tunnelled = false;  // Over the connection's TCP stream.
  QuicId quic_id = 0;

  bool operator==(const Route&) const = default;

  /// Returns the bytes of each UDP payload that are not the datagram's.
  [[nodiscard]] std::uint8_t get_framing_size() const { return quic_id != 0 ? kQuicOverhead : 0; }
  [[nodiscard]] WireBytes compute_wire_size(std::size_t datagram_size) const {
    return vuora::compute_wire_size(datagram_size + get_framing_size(), address.ip_version);
  }
};

struct DatagramArrival {
  MutableByteView bytes;  // One datagram. The receiver may overwrite it.
  Route route;
  Timestamp arrival_time;               // The kernel's receive time, where the platform reports it.
  std::uint32_t socket_drop_count = 0;  // The receiving socket's cumulative overflow counter.
};

}  // namespace vuora
