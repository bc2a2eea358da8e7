#pragma once

#include <functional>

#include "core/protocol/types.h"
#include "core/scheduler/scheduler_config.h"
#include "core/session/gateway/handshake_admission.h"
#include "core/transport/transport_config.h"

namespace vuora {

class ConnectionEventSink;

/// The lab records a shard's index in one byte.
inline constexpr std::size_t kMaxShardCount = 256;

struct GatewayCoreConfig {
  GatewayId gateway_id = 0;
  std::size_t max_sessions = 1'000;
  std::size_t shard_count = 1;
  SchedulerConfig scheduler;
  TransportConfig transport;
  ConnectionEventSink* event_sink = nullptr;           // Optional.
  std::function<WallTime()> read_wall_time = nullptr;  // Optional, for DesktopStart. It must be thread-safe.
  std::string zone{};                                  // The failure domain. Empty if there is none.
  HandshakeBudget handshake_budget{};

  /// Returns the limit on client connections, and so on ledger slots: primaries, standbys and closing connections.
  [[nodiscard]] std::size_t get_max_connections() const { return (max_sessions * 4) + 1'024; }
};

}  // namespace vuora
