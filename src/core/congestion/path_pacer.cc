#include "core/congestion/path_pacer.h"

namespace vuora {
namespace {

/// A low-latency encoder's buffer, by which its frames may run ahead of its rate.
constexpr Duration kBudgetDepth = 100ms;
/// Messages always leave, so without a limit on the debt they could stop the video for good.
constexpr Duration kMaxBudgetDebt = 100ms;
/// Background traffic may run this far ahead of the budget, which absorbs a late wake-up.
constexpr Duration kBackgroundSlack = 1ms;
constexpr Duration kMinBurstDuration = 400us;
constexpr Duration kTunnelReserve = 2ms;
/// About 0.04 ms per second, so that a shallow buffer rarely overflows again.
constexpr Duration kRecoveryPerReport = 1us;

}  // namespace

PathPacer::PathPacer(Timestamp now)
    : bucket_(kInitialCapacity, kDepth, now), budget_(kInitialCapacity, kBudgetDepth, now) {}

void PathPacer::set_rates(const RateDecision& decision) {
  // Pacing above the peak rate also fills a shallow buffer, so that excess shrinks with the bursts.
  const double burst_ratio = to_seconds(burst_duration_) / to_seconds(kMaxBurstDuration);
  const WireRate safe_rate = std::min(decision.peak_rate, decision.pacing_rate);
  bucket_.set_rate(safe_rate + (decision.pacing_rate - safe_rate) * (burst_ratio * burst_ratio));
  budget_.set_rate(decision.budget);
}

void PathPacer::set_tunnelled(bool is_tunnelled) { reserve_ = is_tunnelled ? kTunnelReserve : 0ms; }

void PathPacer::adapt_burst_duration(int tail_loss_count, int other_loss_count) {
  burst_duration_ += kRecoveryPerReport;
  if (tail_loss_count > other_loss_count) burst_duration_ = burst_duration_ * 2 / 3;
  if (tail_loss_count < other_loss_count) burst_duration_ = burst_duration_ * 3 / 2;
  burst_duration_ = std::clamp(burst_duration_, kMinBurstDuration, kMaxBurstDuration);
}

void PathPacer::charge_bytes(WireBytes size, Timestamp now) {
  bucket_.charge_bytes(size, now);
  if (budget_.get_ready_time() < now + kMaxBudgetDebt) budget_.charge_bytes(size, now);
}

Timestamp PathPacer::get_background_time() const { return budget_.get_ready_time() + kBudgetDepth - kBackgroundSlack; }

}  // namespace vuora
