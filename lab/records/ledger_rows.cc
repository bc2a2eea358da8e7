#include "lab/records/ledger_rows.h"

#include <tuple>

#include "core/ledger/traffic_states.h"

namespace vuora {
namespace {

using RowKey = std::tuple<SessionId, Epoch, GatewayId>;

void append_state_rows(const RowKey& key, const LedgerTotals& totals, std::vector<LedgerRow>& rows) {
  for (const TrafficState& item : list_traffic_states(totals)) {
    if (item.is_unused_cause()) continue;
    LedgerRow& row = rows.emplace_back();
    std::tie(row.session_id, row.epoch, row.gateway) = key;
    row.is_complete = totals.incomplete_record_count == 0;
    item.state.copy(row.state.data(), row.state.size() - 1);
    item.cause.copy(row.cause.data(), row.cause.size() - 1);
    row.traffic = item.traffic;
  }
}

}  // namespace

std::vector<LedgerRow> build_ledger_rows(const LedgerContents& contents) {
  std::map<RowKey, LedgerTotals> totals_by_key;
  for (const auto& [key, history] : contents) {
    const LedgerEntry entry = history.get_latest_entry();
    const ConnectionIdentity& identity = entry.get_identity();
    totals_by_key[{identity.session_id, identity.epoch, identity.gateway_id}] += derive_totals(entry);
  }
  std::vector<LedgerRow> rows;
  for (const auto& [key, totals] : totals_by_key) append_state_rows(key, totals, rows);
  return rows;
}

}  // namespace vuora
