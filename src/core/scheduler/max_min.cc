#include "core/scheduler/max_min.h"

#include <algorithm>

namespace vuora {

WireRate compute_share_per_weight(std::span<const FlowDemand> demands, WireRate capacity) {
  WireRate message_rate;
  for (const FlowDemand& demand : demands) message_rate = message_rate + demand.message_rate;
  capacity = capacity - std::min(message_rate, capacity / 2);
  // Each pass satisfies the flows at or under the level and splits the rest, so the level rises until it is stable.
  WireRate level;
  while (true) {
    WireRate remaining_rate = capacity;
    WireRate highest_satisfied_level;
    std::uint64_t unsatisfied_weight = 0;
    for (const FlowDemand& demand : demands) {
      if (demand.rate > level * demand.weight) {
        unsatisfied_weight += demand.weight;
      } else {
        remaining_rate = remaining_rate - demand.rate;
        highest_satisfied_level = std::max(highest_satisfied_level, demand.rate / demand.weight);
      }
    }
    if (unsatisfied_weight == 0) return highest_satisfied_level + remaining_rate;
    const WireRate next_level = remaining_rate / static_cast<double>(unsatisfied_weight);
    if (next_level <= level) return level;
    level = next_level;
  }
}

WireRate estimate_storm_share_per_weight(std::span<const FlowDemand> demands, WireRate capacity) {
  WireRate total_rate;
  double total_weight = 0;
  WireRate rate_weighted_sum;
  for (const FlowDemand& demand : demands) {
    total_rate = total_rate + demand.offered_rate;
    total_weight += demand.weight;
    rate_weighted_sum =
        rate_weighted_sum + (demand.offered_rate / demand.weight * demand.offered_rate.bytes_per_second);
  }
  if (total_rate == WireRate{}) return capacity;
  const WireRate spare_rate = std::max(capacity - total_rate, WireRate{});
  return (rate_weighted_sum / total_rate.bytes_per_second) + (spare_rate / (total_weight / 2));
}

}  // namespace vuora
