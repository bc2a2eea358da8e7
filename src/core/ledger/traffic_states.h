#pragma once

#include "core/ledger/ledger_totals.h"

namespace vuora {

struct TrafficState {
  std::string_view state;
  std::string_view cause;  // Empty for a state that has no causes.
  Traffic traffic;

  /// Tables omit a cause that never occurred.
  [[nodiscard]] bool is_unused_cause() const { return !cause.empty() && traffic == Traffic{}; }
};

/// Returns one element for each state and cause of promise 4.
[[nodiscard]] std::vector<TrafficState> list_traffic_states(const LedgerTotals& totals);

}  // namespace vuora
