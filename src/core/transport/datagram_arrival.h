#pragma once

#include "core/base/bytes.h"
#include "core/base/socket_address.h"

namespace vuora {

/// How datagrams reach the peer.
struct Route {
  SocketAddress address;      // The peer's. For a tunnel, only `ip_version` is significant.
  bool is_tunnelled = false;  // Over the connection's TCP stream.

  bool operator==(const Route&) const = default;
};

struct DatagramArrival {
  MutableByteView bytes;  // One datagram. The receiver may overwrite it.
  Route route;
  Timestamp arrival_time;               // The kernel's receive time, where the platform reports it.
  std::uint32_t socket_drop_count = 0;  // The receiving socket's cumulative overflow counter.
};

}  // namespace vuora
