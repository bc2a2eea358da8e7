#include "lab/records/ledger_rows.h"

#include <tuple>

namespace vuora {
namespace {

using RowKey = std::tuple<SessionId, Epoch, GatewayId>;

void append_state_rows(const RowKey& key, const LedgerTotals& totals, std::vector<LedgerRow>& rows) {
  const auto append_row = [&](std::string_view state, std::string_view cause, Traffic traffic) {
    LedgerRow& row = rows.emplace_back();
    std::tie(row.session_id, row.epoch, row.gateway) = key;
    row.is_complete = totals.incomplete_record_count == 0;
    state.copy(row.state.data(), row.state.size() - 1);
    cause.copy(row.cause.data(), row.cause.size() - 1);
    row.traffic = traffic;
  };
  const auto append_causes = [&]<typename Cause>(std::string_view state, const EnumArray<Cause, Traffic>& by_cause) {
    for (const Cause cause : kEnumValues<Cause>) {
      if (by_cause[cause] != Traffic{}) append_row(state, get_enum_name(cause), by_cause[cause]);
    }
  };
  append_row("sent", "", totals.sent);
  append_row("delivered", "", totals.delivered);
  append_causes("recovered", totals.recovered);
  append_causes("dropped", totals.dropped);
  append_row("in_flight", "", totals.in_flight);
  append_causes("discarded", totals.discarded);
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
