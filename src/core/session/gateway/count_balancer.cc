#include "core/session/gateway/count_balancer.h"

#include <bit>

namespace vuora {
namespace {

constexpr int kSignificantBitCount = 6;
/// Promise 5 permits a move from a gateway with over this multiple of the mean count.
constexpr double kMaxCountRatio = 1.1;
/// A gateway gives up this fraction of the mean count in each step, within kStepDuration.
constexpr double kStepFraction = 0.05;
constexpr Duration kStepDuration = 800ms;
constexpr Duration kStepInterval = 4s;
/// An excess must last for this many steps, so that a restart or a rolling upgrade has ended.
constexpr int kIdleStepCount = 20;
/// The gateways within this fraction of the mean count of the emptiest one fill together.
constexpr double kEmptiestFraction = 0.1;
/// Each arrival costs a keyframe.
constexpr Duration kArrivalInterval = 5ms;
constexpr Duration kArrivalBurstDuration = 100ms;

/// Returns the number of low bits that rounding clears.
int count_rounded_bits(std::size_t count) {
  return std::max(static_cast<int>(std::bit_width(count)) - kSignificantBitCount, 0);
}

}  // namespace

bool FleetCounts::is_among_emptiest(std::size_t session_count) const {
  const auto count = static_cast<double>(session_count);
  return min_count && count < mean_count && count <= *min_count + std::max(kEmptiestFraction * mean_count, 1.0);
}

std::uint32_t round_load_count(std::size_t count) {
  const int bit_count = count_rounded_bits(count);
  return static_cast<std::uint32_t>(count >> bit_count << bit_count);
}

FleetCounts summarize_counts(std::span<const std::optional<GatewayLoad>> loads) {
  FleetCounts counts;
  for (const std::optional<GatewayLoad>& load : loads) {
    if (!load || load->availability == Availability::draining) continue;
    ++counts.gateway_count;
    counts.mean_count += load->session_count;
    counts.max_mean_count += load->session_count + (1U << count_rounded_bits(load->session_count)) - 1;
    if (load->availability == Availability::available) {
      counts.min_count = std::min(counts.min_count.value_or(UINT32_MAX), load->session_count);
    }
  }
  counts.mean_count /= std::max(static_cast<double>(counts.gateway_count), 1.0);
  counts.max_mean_count /= std::max(static_cast<double>(counts.gateway_count), 1.0);
  return counts;
}

bool CountBalancer::acquire_departure(std::size_t session_count, const FleetCounts& fleet, Timestamp now) {
  const std::scoped_lock lock(mutex_);
  if (now >= step_time_) {
    step_time_ = now + kStepInterval;
    const auto count = static_cast<double>(session_count);
    const bool has_excess = count > kMaxCountRatio * fleet.max_mean_count && count >= fleet.max_mean_count + 1 &&
                            fleet.min_count && *fleet.min_count < fleet.mean_count;
    excess_step_count_ = std::clamp(excess_step_count_ + (has_excess ? 1 : -1), 0, 2 * kIdleStepCount);
    const auto step_count = std::max<std::int64_t>(static_cast<std::int64_t>(kStepFraction * fleet.mean_count), 1);
    departure_count_ = has_excess && excess_step_count_ > kIdleStepCount ? step_count : 0;
    departure_interval_ = kStepDuration / step_count;
    departure_time_ = now;
  }
  if (departure_count_ == 0 || now < departure_time_ || now > step_time_ - kStepInterval + 1s) return false;
  --departure_count_;
  departure_time_ += departure_interval_;
  return true;
}

bool CountBalancer::acquire_arrival(std::size_t session_count, const FleetCounts& fleet, Timestamp now) {
  const std::scoped_lock lock(mutex_);
  if (now < arrival_time_ || !fleet.is_among_emptiest(session_count)) return false;
  arrival_time_ = std::max(arrival_time_, now - kArrivalBurstDuration) + kArrivalInterval;
  return true;
}

}  // namespace vuora
