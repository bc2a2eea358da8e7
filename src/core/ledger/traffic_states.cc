#include "core/ledger/traffic_states.h"

namespace vuora {

std::vector<TrafficState> list_traffic_states(const LedgerTotals& totals) {
  std::vector<TrafficState> states{{"sent", "", totals.sent}, {"delivered", "", totals.delivered}};
  const auto append_causes = [&]<typename Cause>(std::string_view state, const EnumArray<Cause, Traffic>& by_cause) {
    for (const Cause cause : kEnumValues<Cause>) states.push_back({state, get_enum_name(cause), by_cause[cause]});
  };
  append_causes("recovered", totals.recovered);
  append_causes("dropped", totals.dropped);
  states.push_back({"in_flight", "", totals.in_flight});
  append_causes("discarded", totals.discarded);
  return states;
}

}  // namespace vuora
