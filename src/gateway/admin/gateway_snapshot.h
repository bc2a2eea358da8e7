#pragma once

#include <set>

#include "core/ledger/ledger_health.h"
#include "core/ledger/ledger_totals.h"
#include "core/session/gateway/gateway_core_config.h"
#include "core/session/gateway/gateway_status.h"

namespace vuora {

/// One reading of a gateway's counters. /metrics and the status routes both render it, so they agree.
struct GatewaySnapshot {
  GatewayCoreConfig config;
  GatewayStatus status;
  LedgerTotals ledger;
  LedgerHealth ledger_health;
  std::size_t member_count = 0;
  bool is_directory_connected = true;  // Always true with a static list.
  bool is_policy_synchronized = true;
  std::set<GatewayId> awaited_gateway_ids;
  std::set<GatewayId> policy_member_ids;
  std::uint64_t policy_revision = 0;
  std::size_t policy_entry_count = 0;
  Duration policy_reconciliation_age{};
  DialCounters dials;
};

}  // namespace vuora
