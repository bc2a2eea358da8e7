#pragma once

#include "ledger/ledger_sink.h"
#include "session/gateway/access_policy.h"
#include "session/gateway/gateway_core_config.h"
#include "session/gateway/gateway_status.h"

namespace vuora {

/// The state that the shards of one gateway share. Sans-I/O and thread-safe.
class GatewayCore {
 public:
  GatewayCore(const GatewayCoreConfig& config, const AccessPolicy& policy, LedgerSink& ledger, Timestamp now);

  /// Replaces the fleet list that the gateway gives to its peers. An empty list is ignored.
  void set_membership(std::vector<GatewayAddresses> gateways);
  /// Refuses new sessions, and asks the active ones to move, a few at a time.
  void start_drain();
  [[nodiscard]] std::size_t get_active_session_count() const;
  [[nodiscard]] std::size_t get_shard_index(SessionId session_id) const;
};

}  // namespace vuora
