#include "core/scheduler/fair_shares.h"

#include <algorithm>

#include "core/base/invariant.h"
#include "core/base/overhead.h"

namespace vuora {
namespace {

/// The service that the overloaded flows give up, beyond a stall's own duration, so that the others catch up sooner.
constexpr Duration kCatchUpDuration = 30ms;

}  // namespace

void FairShares::update_shares(std::span<const FlowDemand> demands, WireRate pacing_rate, WireRate share_per_weight,
                               const ParentShare& parent) {
  VUORA_CHECK_INVARIANT(pacing_rate > WireRate{} && share_per_weight > WireRate{});
  pacing_rate_ = pacing_rate;
  share_per_weight_ = share_per_weight;
  contended_share_per_weight_ =
      estimate_contended_share_per_weight(demands, std::min(pacing_rate, parent.storm_rate.value_or(pacing_rate)));
  min_weight_ = demands.empty() ? 1 : std::ranges::min_element(demands, {}, &FlowDemand::weight)->weight;
  WireRate max_demand_per_weight;
  WireRate overloaded_rate;
  std::int64_t other_count = 0;
  for (const FlowDemand& demand : demands) {
    max_demand_per_weight = std::max(max_demand_per_weight, (demand.rate + demand.message_rate) / demand.weight);
    const WireRate share = subtract_overhead(share_per_weight * demand.weight, demand.message_rate);
    if (demand.offered_rate > share) {
      overloaded_rate = overloaded_rate + share;
    } else {
      ++other_count;
    }
  }
  used_share_per_weight_ = std::min(share_per_weight, max_demand_per_weight);
  const bool has_conflict = overloaded_rate > WireRate{} && other_count > 0;
  const WireBytes catch_up_size = has_conflict ? overloaded_rate * kCatchUpDuration / other_count : pacing_rate * 1s;
  catch_up_size_ = std::min(catch_up_size, parent.catch_up_size.value_or(catch_up_size));
}

void FairShares::add_backlogged_weight(std::int64_t weight) {
  const std::int64_t total_weight = backlogged_weight_.fetch_add(weight, std::memory_order_relaxed) + weight;
  VUORA_CHECK_INVARIANT(total_weight >= 0);
}

void FairShares::add_lead_change(std::int64_t weight_change, double weighted_lead_change) {
  const std::int64_t planned_weight =
      planned_weight_.fetch_add(weight_change, std::memory_order_relaxed) + weight_change;
  const auto weight = std::max<std::int64_t>({planned_weight, backlogged_weight_.load(std::memory_order_relaxed), 1});
  mean_lead_.fetch_add(weighted_lead_change / static_cast<double>(weight), std::memory_order_relaxed);
}

WireRate FairShares::get_sustainable_share(std::uint32_t weight) const {
  return std::min(get_fair_share(1) + (used_share_per_weight_.load(std::memory_order_relaxed) * (weight - 1)),
                  get_pacing_rate());
}

}  // namespace vuora
