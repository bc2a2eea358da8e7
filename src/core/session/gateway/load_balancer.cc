#include "core/session/gateway/load_balancer.h"

namespace vuora {
namespace {

/// Longer than a moved session's encoder takes to reach its new rate.
constexpr Duration kLoadPeriod = 2s;
/// A move must raise the session's share by this factor, so that sessions stay when gateways are loaded alike.
constexpr double kMinShareGain = 1.25;
constexpr Duration kSearchInterval = 500ms;

}  // namespace

LoadBalancer::Period LoadBalancer::update_periods(const UplinkLoad& load, Timestamp now) {
  if (now >= period_end_time_) {
    periods_ = {Period{}, now < period_end_time_ + kLoadPeriod ? periods_[0] : Period{}};
    period_end_time_ = now + kLoadPeriod;
  }
  auto& [current, previous] = periods_;
  const WireRate share = std::min(current.min_share_per_weight.value_or(load.share_per_weight), load.share_per_weight);
  current.min_share_per_weight = share;
  current.max_offered_rate = std::max(current.max_offered_rate, load.offered_rate);
  return {std::max(current.max_offered_rate, previous.max_offered_rate),
          std::min(share, previous.min_share_per_weight.value_or(share)),
          current.admitted_rate + previous.admitted_rate};
}

WireRate LoadBalancer::record_load(const UplinkLoad& load, Timestamp now) {
  const std::scoped_lock lock(mutex_);
  return update_periods(load, now).min_share_per_weight.value_or(load.share_per_weight);
}

bool LoadBalancer::admit_move(const MoveRequest& request, std::uint32_t weight, const UplinkLoad& load, Timestamp now) {
  const std::scoped_lock lock(mutex_);
  const Period recent = update_periods(load, now);
  const WireRate required_share = request.share * kMinShareGain;
  // An encoder that obeys targets offers less than it would like to.
  const WireRate demand = std::max(request.offered_rate, required_share);
  const bool has_spare_rate = recent.max_offered_rate + recent.admitted_rate + demand <= load.pacing_rate &&
                              recent.min_share_per_weight >= required_share / weight;
  // A session under kCongestedShare may also take from others, while all of them keep more than that.
  const bool has_flows = load.light_flow_count > 0 || load.heavy_weight > 0;
  const std::uint32_t min_weight = has_flows ? std::min(weight, load.min_weight) : weight;
  // The other arriving sessions are assumed to have its weight.
  const std::uint64_t total_weight =
      load.heavy_weight + (load.light_flow_count * min_weight) + ((load.arriving_session_count + 1) * weight);
  const WireRate equal_share = load.pacing_rate / static_cast<double>(total_weight);
  const bool relieves_congestion = request.cause == MoveCause::overload &&
                                   std::min<std::optional<WireRate>>(equal_share, recent.min_share_per_weight) >=
                                       std::max(kCongestedShare / min_weight, required_share / weight);
  if (!has_spare_rate && !relieves_congestion) return false;
  periods_[0].admitted_rate = periods_[0].admitted_rate + demand;
  return true;
}

bool LoadBalancer::acquire_search(Timestamp now) {
  const std::scoped_lock lock(mutex_);
  if (now < search_time_) return false;
  search_time_ = now + kSearchInterval;
  return true;
}

}  // namespace vuora
