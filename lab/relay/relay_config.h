#pragma once

#include <optional>
#include <vector>

#include "core/base/socket_address.h"
#include "core/protocol/types.h"

namespace vuora {

/// How the desktops or the clients reach one gateway.
struct PortRoute {
  SocketAddress gateway_address;               // What the gateway binds. Valid only on its own host.
  std::optional<SocketAddress> relay_address;  // Unset if the peers connect directly.
  bool is_modelled = false;                    // Whether the traffic crosses the network model.

  bool operator==(const PortRoute&) const = default;
};

struct GatewayRoute {
  std::uint32_t host_index = 0;
  EnumArray<Role, PortRoute> ports;
};

/// One host's view of a run's network. A session's desktop and client share a host.
struct RelayConfig {
  std::uint32_t host_index = 0;
  std::uint32_t thread_count = 1;  // 0 if the run has no relay.
  /// A busy relay thread wakes at most once in this time.
  Duration wake_interval{};
  bool has_priority = false;  // Over the other nodes, when they compete for cores.
  /// Saves a quarter of the relay's CPU time at 10 Gbps, but hides the spacing of a burst's datagrams from the capacity
  /// estimator. The runner sets it on a host that is short of cores for its bytes; see journal/test-rig.md.
  bool delivers_whole_bursts = false;
  bool enable_gro = true;
  std::vector<GatewayRoute> gateways;
  std::vector<std::uint32_t> session_hosts;
};

}  // namespace vuora
