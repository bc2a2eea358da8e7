#include "core/scheduler/max_min.h"

#include <algorithm>

#include "core/base/overhead.h"

namespace vuora {
namespace {

WireRate compute_max_min_level(std::span<const FlowDemand> demands, WireRate capacity) {
  // Each pass satisfies the flows at or under the level and splits the rest, so the level rises until it is stable.
  WireRate level;
  while (true) {
    WireRate remaining_rate = capacity;
    WireRate highest_satisfied_level;
    std::uint64_t unsatisfied_weight = 0;
    for (const FlowDemand& demand : demands) {
      const WireRate rate = demand.rate + demand.message_rate;
      if (rate > level * demand.weight) {
        unsatisfied_weight += demand.weight;
      } else {
        remaining_rate = remaining_rate - rate;
        highest_satisfied_level = std::max(highest_satisfied_level, rate / demand.weight);
      }
    }
    if (unsatisfied_weight == 0) return highest_satisfied_level + remaining_rate;
    const WireRate next_level = remaining_rate / static_cast<double>(unsatisfied_weight);
    if (next_level <= level) return level;
    level = next_level;
  }
}

/// Returns what the flows send beyond their shares at `level`, because their messages never wait.
WireRate compute_excess_rate(std::span<const FlowDemand> demands, WireRate level) {
  WireRate excess_rate;
  for (const FlowDemand& demand : demands) {
    const WireRate share = level * demand.weight;
    const WireRate frame_rate = std::min(demand.rate, subtract_overhead(share, demand.message_rate));
    excess_rate = excess_rate + std::max(frame_rate + demand.message_rate - share, WireRate{});
  }
  return excess_rate;
}

}  // namespace

WireRate compute_share_per_weight(std::span<const FlowDemand> demands, WireRate capacity) {
  constexpr double kMaxOverbookedFraction = 0.005;
  WireRate protocol_rate;
  for (const FlowDemand& demand : demands) protocol_rate = protocol_rate + demand.protocol_rate;
  WireRate reserved_rate = std::min(protocol_rate, capacity / 2);
  while (true) {
    const WireRate level = compute_max_min_level(demands, capacity - reserved_rate);
    const WireRate excess_rate = std::min(protocol_rate + compute_excess_rate(demands, level), capacity / 2);
    if (excess_rate <= reserved_rate + capacity * kMaxOverbookedFraction) return level;
    reserved_rate = excess_rate;
  }
}

WireRate estimate_contended_share_per_weight(std::span<const FlowDemand> demands, WireRate capacity) {
  WireRate total_rate;
  double total_weight = 0;
  WireRate rate_weighted_sum;
  bool has_account = false;
  for (const FlowDemand& demand : demands) {
    has_account |= demand.account != nullptr;
    total_rate = total_rate + demand.offered_rate;
    total_weight += demand.weight;
    rate_weighted_sum =
        rate_weighted_sum + (demand.offered_rate / demand.weight * demand.offered_rate.bytes_per_second);
  }
  if (total_rate == WireRate{}) return capacity;
  const WireRate spare_rate = std::max(capacity - total_rate, WireRate{});
  const WireRate level = (rate_weighted_sum / total_rate.bytes_per_second) + (spare_rate / (total_weight / 2));
  // One account can offer most of the total, so its rate is not typical.
  return has_account ? std::min(level, capacity / (total_weight / 2)) : level;
}

}  // namespace vuora
