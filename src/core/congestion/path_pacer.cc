#include "core/congestion/path_pacer.h"

#include "core/congestion/pacing_limits.h"

namespace vuora {
namespace {

/// Messages always leave, so without a limit on the debt they could stop the video for good.
constexpr Duration kMaxBudgetDebt = 100ms;
/// Background traffic makes up for a wake-up that is this late.
constexpr Duration kBackgroundSlack = 1ms;
/// Background traffic leaves this fraction of the content rate per second of queue delay and jitter, because the
/// estimate may then be too high, and a transfer would keep a queue in front of every frame.
constexpr double kBackgroundHeadroomPerSecond = 20;
constexpr double kMaxBackgroundHeadroom = 0.1;
/// A long frame stays this far above the peak rate, so that the link still stretches it if that rate is slightly low.
constexpr double kOwnQueueGain = 1.03;
constexpr Duration kMinBurstDuration = 400us;
constexpr Duration kTunnelReserve = 2ms;
/// About 0.04 ms per second, so that a shallow buffer rarely overflows again.
constexpr Duration kRecoveryPerReport = 1us;

}  // namespace

PathPacer::PathPacer(Timestamp now)
    : bucket_(kInitialCapacity, kDepth, now),
      budget_(kInitialCapacity, kEncoderBufferDuration, now),
      content_(kInitialCapacity, kBackgroundSlack, now),
      link_idle_time_(now) {}

void PathPacer::set_rates(const RateDecision& decision) {
  bucket_.set_rate(decision.pacing_rate);
  peak_rate_ = std::min(std::max(decision.peak_rate * kOwnQueueGain, decision.budget), decision.pacing_rate);
  // Congestion loss without a queue is a policer or a buffer of a few datagrams.
  if (decision.is_measured && decision.max_random_loss_rate < 1 &&
      decision.foreign_queue_delay < 1ms + decision.jitter) {
    burst_duration_ = kMinBurstDuration;
  }
  // The queue of a shallow buffer shrinks with the bursts.
  const double burst_ratio = to_seconds(burst_duration_) / to_seconds(kMaxBurstDuration);
  max_own_queue_ = from_seconds(to_seconds(decision.max_own_queue) * burst_ratio * burst_ratio * burst_ratio);
  budget_.set_rate(decision.budget);
  const double headroom = kBackgroundHeadroomPerSecond * to_seconds(decision.queue_delay + decision.jitter);
  content_.set_rate(decision.content_rate * (1 - std::min(headroom, kMaxBackgroundHeadroom)));
}

void PathPacer::set_tunnelled(bool is_tunnelled) { reserve_ = is_tunnelled ? kTunnelReserve : 0ms; }

void PathPacer::adapt_burst_duration(int tail_loss_count, int other_loss_count) {
  burst_duration_ += kRecoveryPerReport;
  if (tail_loss_count > other_loss_count) burst_duration_ = burst_duration_ * 2 / 3;
  if (tail_loss_count < other_loss_count) burst_duration_ = burst_duration_ * 3 / 2;
  burst_duration_ = std::clamp(burst_duration_, kMinBurstDuration, kMaxBurstDuration);
}

void PathPacer::charge_bytes(WireBytes size, Timestamp now, bool is_padding) {
  const Duration duration = size / peak_rate_;
  const bool is_queue_full = link_idle_time_ > now + max_own_queue_;
  link_idle_time_ = std::clamp(link_idle_time_, now, now + max_own_queue_ + kDepth) + duration;
  bucket_.charge_bytes(is_queue_full ? std::max(get_rate() * duration, size) : size, now);
  if (!is_padding && budget_.get_ready_time() < now + kMaxBudgetDebt) budget_.charge_bytes(size, now);
  if (content_.get_ready_time() < now + kMaxBudgetDebt) content_.charge_bytes(size, now);
}

}  // namespace vuora
