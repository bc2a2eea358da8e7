#include "core/congestion/backlog_regulator.h"

#include <algorithm>
#include <cmath>
#include <utility>

#include "core/congestion/pacing_limits.h"

namespace vuora {
namespace {

// Queue delays, beyond the jitter.

/// A window limits the flow above this.
constexpr Duration kWindowQueueDelay = 14ms;
/// A longer queue is more than other flows' frames, so it also lowers a share that the flow does not use.
constexpr Duration kStandingQueueDelay = 40ms;

// The arrival rate.

/// It is averaged over the first duration, and valid after the second. Both grow by this multiple of the jitter.
constexpr Duration kArrivalWindow = 100ms;
constexpr Duration kMinArrivalDuration = 30ms;
constexpr int kArrivalJitterFactor = 4;
/// A longer gap between arrivals is a radio's hold or an idle sender, and says nothing of the share.
constexpr Duration kMaxArrivalGap = 30ms;
/// The time constant of the fastest fall of the share, which limits the cost of a false sign of saturation.
constexpr Duration kShareFallTime = 150ms;

// Draining a queue.

/// The fractions of the share that drain a short and a long queue. The second is under half of promise 3's tolerance.
constexpr double kShortDrainFraction = 0.02;
constexpr double kLongDrainFraction = 0.04;
/// While the window drains the queue, the rates must let the flow make up for pauses, up to this long.
constexpr double kWindowBudgetGain = 1.03;
constexpr double kMakeUpPacingGain = 1.2;
constexpr Duration kMaxMakeUpDuration = 60ms;
/// A light flow's next large frame need not wait for a round trip.
constexpr WireBytes kMinDrainWindow{30'000};

// Growth.

/// With the round trip and this multiple of the jitter, the time until the reports show that a rate is too high.
constexpr Duration kQueueDetectionTime = 30ms;
constexpr int kDetectionJitterFactor = 6;
/// The relative growth in one response time is the first, plus the second for each response time without saturation.
constexpr double kInitialShareGrowth = 0.02;
constexpr double kShareGrowthStep = 0.08;
constexpr double kMaxShareGrowth = 0.34;
/// A flow with a smaller part of the peak rate grows up to this much faster, which equalizes the flows of a link.
constexpr double kMaxFairnessGain = 2;
/// A flow that has met no queue for over two response times may exceed its highest peak rate. Each further one adds
/// this fraction of its mean rate.
constexpr double kTrialRateStep = 0.05;
constexpr double kMaxTrialRateGain = 1.3;
/// Probes that a busy uplink has slowed prove too low a peak rate. So until the link is first saturated or stretches a
/// train, a flow without longer pauses has no such limit.
constexpr Duration kPeakSearchDuration = 1200ms;
constexpr Duration kMaxSlowStartPause = 6ms;
/// Per second. A policer's bucket hides an excess for a long time, and then drops all of it.
constexpr double kPolicedShareGrowth = 0.04;

// Loss.

/// An overflow is this many runs of losses beyond the random loss rate plus the tolerance.
constexpr double kOverflowRunCount = 2;
constexpr double kOverflowLossTolerance = 0.03;
/// Above the 10% that the promises cover.
constexpr double kMaxRandomLossFraction = 0.15;
/// A full queue drops small datagrams too, so more loss counts as random only if the received rate falls
/// to this fraction while the loss lasts.
constexpr double kMaxUntestedLossFraction = 0.02;
constexpr double kRandomLossRateFraction = 0.85;
/// Loss under the rate of the latest overflow is random too. It is averaged over this many datagrams, and capped.
constexpr double kSafeLossWindow = 200;
constexpr double kMaxSafeLossFraction = 0.025;
/// Far above a policer's rate the runs are few and long, so one counts again after this many datagrams.
constexpr std::int64_t kLongRunLength = 3;
/// For this long after a queue has measured the share, loss without a queue is random and hardly lowers it.
constexpr Duration kQueuedShareMemory = 1500ms;
/// Two overflows at rates within this ratio show a policer or a short buffer, for this long.
constexpr double kSameOverflowRateRatio = 1.3;
constexpr Duration kOverflowMemory = 10s;

// Loss-based flows.

/// Flows that all follow their arrival rate drain kMinDrainProgress in a third of this time.
constexpr Duration kDrainProgressTimeout = 800ms;
constexpr Duration kMinDrainProgress = 15ms;
/// An encoder that ignores its target loses its picture if it yields to such a flow, so it keeps this share, or the
/// peak rate if that is lower.
constexpr WireRate kCompetitionShare = WireRate::from_mbps(8);
/// Trains above the peak rate reveal a higher one.
constexpr double kCompetitionPacingGain = 1.15;

}  // namespace

void BacklogRegulator::add_report(const DeliveryReport& report, const DelayEstimator& delays,
                                  const RateDecision& decision, WireRate sent_rate, Timestamp now) {
  const Duration interval = std::min(now - std::exchange(report_time_, now), kArrivalWindow);
  const Duration jitter = delays.get_jitter();
  const Duration response_time = delays.get_min_round_trip() + kQueueDetectionTime + (kDetectionJitterFactor * jitter);
  ignored_delay_ = std::clamp(delays.get_queue_delay() - jitter, 0ns, ignored_delay_);
  const Duration queue_delay =
      delays.is_route_change_pending() ? 0ns : delays.get_queue_delay() - jitter - ignored_delay_;
  if (share_ == kMaxCapacity) {
    share_ = decision.budget;
    slow_start_end_time_ = now + kPeakSearchDuration;
  }
  const bool is_share_used = sent_rate > share_ * kLimitedFraction;
  const bool has_whole_link = share_ > std::exchange(peak_rate_, decision.peak_rate) * (1 - kLongDrainFraction);

  detect_overflow(report.losses, decision);
  detect_standing_queue(queue_delay, delays.get_min_round_trip(), is_share_used);
  if (decision.max_peak_rate < decision.peak_rate * kMakeUpPacingGain) slow_start_end_time_ = now;
  const bool is_slow_start = now < slow_start_end_time_;
  const DeliverySample& newest = report.samples.back();
  const bool has_paused =
      newest.train_id != latest_sample_.train_id &&
      (is_slow_start
           ? newest.send_time > latest_sample_.send_time + (report.covered_size / peak_rate_) + kMaxSlowStartPause
           : sent_rate < peak_rate_);
  const bool is_saturated = queue_delay > kSaturatedQueueDelay || overflow_.is_active || is_competing();
  if (overflow_.excess_count > kOverflowRunCount || has_paused) {
    train_start_time_ = now;
  }
  const double age = to_seconds(now - std::max(train_start_time_, saturation_time_)) / to_seconds(response_time);
  is_link_underused_ = !is_saturated && age > 1;
  trial_rate_ =
      is_slow_start ? kMaxCapacity : sent_rate * std::min(1 + (kTrialRateStep * (age - 2)), kMaxTrialRateGain);
  update_window(report, queue_delay);

  if (is_saturated) {
    measure_arrivals(report, jitter);
    const bool is_measured = arrivals_.duration_s > to_seconds(kMinArrivalDuration + (kArrivalJitterFactor * jitter));
    if (is_measured && (is_share_used || overflow_.is_active || queue_delay > kStandingQueueDelay)) {
      follow_arrival_rate(queue_delay, interval);
    }
  } else if (delays.is_route_change_pending()) {
    // The longer route may hide a queue.
    saturation_time_ = now;
    share_ = std::min(share_, peak_rate_);
  } else {
    arrivals_ = {};
    if (has_whole_link && !is_policed()) share_ = std::max(share_, peak_rate_);
    grow_share(response_time, interval);
  }
  share_ = std::max(std::min(share_, peak_rate_ * (is_share_used ? kMakeUpPacingGain : 1)), kMinBudget);
}

void BacklogRegulator::forget_congestion() {
  if (!window_ && share_ < kMaxCapacity) share_ = std::min(share_ * 2, peak_rate_);
  overflow_ = {};
}

void BacklogRegulator::handle_failed_recovery(const DelayEstimator& delays, Timestamp now) {
  // A queue that was never empty is part of the base delay, and shows only as a timing error.
  const Duration foreign_delay = std::max(delays.get_timing_error(), delays.get_foreign_queue_delay());
  if (foreign_delay - delays.get_jitter() < kSaturatedQueueDelay) return;
  share_ = std::max(share_, kCompetitionShare);
  arrivals_ = {};
  competition_end_time_ = now + kCompetitionDuration;
}

void BacklogRegulator::update_decision(RateDecision& decision) const {
  if (is_competing()) {
    const WireRate rate = std::min({share_, kCompetitionShare, decision.peak_rate});
    decision.budget = std::max(decision.budget, rate);
    decision.pacing_rate = std::max(decision.pacing_rate, rate * kCompetitionPacingGain);
    return;
  }
  decision.budget = std::min(share_ * gain_, decision.pacing_rate);
  decision.max_in_flight_size = window_;
  // The budget's bucket is too deep to enforce a gain near 1, so the pacing rate does that.
  if (decision.is_measured || share_ < peak_rate_) {
    decision.pacing_rate =
        std::min(decision.pacing_rate, decision.budget * (gain_ < 1 || is_policed() ? 1 : kMakeUpPacingGain));
  }
}

WireRate BacklogRegulator::get_min_peak_rate(WireRate max_rate) const {
  // A loss-based flow's bursts can bias the peak rate far too low.
  if (is_competing()) return std::min(share_, kMinResumeLinkRate);
  return is_link_underused_ ? std::min(share_, std::max(max_rate, trial_rate_)) : WireRate{};
}

void BacklogRegulator::detect_overflow(const LossSample& losses, const RateDecision& decision) {
  const bool has_congestion_loss = decision.is_measured && decision.max_random_loss_rate < 1;
  if (!overflow_.is_active) overflow_.max_received_rate = {};
  overflow_.is_random &=
      has_congestion_loss && (overflow_.is_active || overflow_.safe_loss_rate > kMaxSafeLossFraction);
  if (has_congestion_loss) {
    overflow_.random_loss_rate = std::min(decision.max_random_loss_rate,
                                          overflow_.is_random ? kMaxRandomLossFraction : kMaxUntestedLossFraction);
  }
  const auto run_count =
      static_cast<double>(std::max(losses.lost_count - losses.consecutive_count, losses.lost_count / kLongRunLength));
  const auto datagram_count = static_cast<double>(losses.datagram_count);
  const bool is_rate_safe =
      report_time_ > overflow_.time + kOverflowMemory || share_ < overflow_.rate * (1 + kShortDrainFraction);
  if (is_rate_safe && overflow_.excess_count <= kOverflowRunCount) {
    overflow_.safe_loss_rate +=
        (run_count - (overflow_.safe_loss_rate * datagram_count)) / (kSafeLossWindow + datagram_count);
  }
  overflow_.random_loss_rate =
      std::max(overflow_.random_loss_rate, std::min(overflow_.safe_loss_rate, kMaxSafeLossFraction));
  const double tolerated_count = (overflow_.random_loss_rate + kOverflowLossTolerance) * datagram_count;
  overflow_.excess_count = std::clamp(overflow_.excess_count + run_count - tolerated_count, 0.0, 2 * kOverflowRunCount);
  overflow_.is_active = overflow_.excess_count > kOverflowRunCount && (has_congestion_loss || is_policed());
}

bool BacklogRegulator::is_policed() const {
  const auto [low_rate, high_rate] = std::minmax(overflow_.rate, overflow_.previous_rate);
  return report_time_ < overflow_.time + kOverflowMemory && high_rate < low_rate * kSameOverflowRateRatio;
}

void BacklogRegulator::detect_standing_queue(Duration queue_delay, Duration round_trip, bool is_share_used) {
  const bool is_shrinking = queue_delay < max_queue_delay_ - std::min(kMinDrainProgress, max_queue_delay_ / 4);
  if (drain_time_ == kNever || queue_delay < kSaturatedQueueDelay || is_shrinking) {
    drain_time_ = report_time_;
    max_queue_delay_ = queue_delay;
  }
  max_queue_delay_ = std::max(max_queue_delay_, queue_delay);
  const Duration age = report_time_ - drain_time_ - round_trip - queue_delay;
  // Another flow takes what this one yields. On a link of its own, the arrival rate settles after a fall, and stays.
  if (age < kDrainProgressTimeout / 2) settled_share_ = std::min(share_, peak_rate_);
  const bool is_displaced = !is_share_used || share_ < settled_share_ * (1 - (2 * kLongDrainFraction));
  if (queue_delay > kStandingQueueDelay && (is_competing() || (age > kDrainProgressTimeout && is_displaced))) {
    competition_end_time_ = report_time_ + kCompetitionDuration;
  } else if (overflow_.excess_count > kOverflowRunCount) {
    ignored_delay_ = {};  // It may be a full queue.
  } else if (max_queue_delay_ <= kStandingQueueDelay && age > kDrainProgressTimeout / 2) {
    ignored_delay_ = std::min(ignored_delay_ + queue_delay, kStandingQueueDelay);
  }
}

/// A window makes the flow send exactly what the link delivers, from the first report of a long queue on. It shrinks by
/// a fraction of each report's bytes, as in TCP's proportional rate reduction.
void BacklogRegulator::update_window(const DeliveryReport& report, Duration queue_delay) {
  WireBytes lost_size = report.covered_size;
  bool was_held = false;
  for (const DeliverySample& sample : report.samples) {
    lost_size -= sample.size;
    const DeliverySample previous = std::exchange(latest_sample_, sample);
    const Duration added_delay =
        (sample.arrival_time - previous.arrival_time) - (sample.send_time - previous.send_time);
    was_held |= sample.first_send_time < previous.send_time + kMaxArrivalGap && added_delay > kMaxArrivalGap;
  }
  const WireBytes previous_size = std::exchange(in_flight_size_, report.in_flight_size + report.covered_size);
  if (!was_held && queue_delay < (window_ ? kWindowQueueDelay / 2 : kWindowQueueDelay)) {
    window_.reset();
    return;
  }
  // The link carried nothing during a hold, so the flow can pause for as long without missing its share.
  WireBytes window = window_.value_or(was_held ? previous_size + (share_ * kWindowQueueDelay) : in_flight_size_);
  window.count -= std::llround(static_cast<double>(report.covered_size.count) * kLongDrainFraction);
  if (overflow_.excess_count > kOverflowRunCount) window -= lost_size;
  window_ = std::max(std::min(window, in_flight_size_ + (share_ * kMaxMakeUpDuration)), kMinDrainWindow);
}

void BacklogRegulator::measure_arrivals(const DeliveryReport& report, Duration jitter) {
  const Timestamp start_time = arrivals_.end_time;
  bool is_continuous = start_time != kNever;
  WireBytes received_size;
  for (const DeliverySample& sample : report.samples) {
    const Timestamp previous_time = std::exchange(arrivals_.end_time, sample.arrival_time);
    is_continuous =
        is_continuous && sample.arrival_time - previous_time < kMaxArrivalGap + (3 * (sample.size / share_));
    received_size += sample.size;
  }
  if (!is_continuous || arrivals_.end_time <= start_time) return;
  const double duration_s = arrivals_.duration_s + to_seconds(arrivals_.end_time - start_time);
  const double decay = std::min(to_seconds(kArrivalWindow + (kArrivalJitterFactor * jitter)) / duration_s, 1.0);
  arrivals_.received_byte_count = (arrivals_.received_byte_count + static_cast<double>(received_size.count)) * decay;
  arrivals_.covered_byte_count =
      (arrivals_.covered_byte_count + static_cast<double>(report.covered_size.count)) * decay;
  arrivals_.duration_s = duration_s * decay;
}

void BacklogRegulator::follow_arrival_rate(Duration queue_delay, Duration interval) {
  // A datagram that is lost at random has taken its time on the link, and one that overflows has not.
  const bool is_dropping = overflow_.is_active || (queue_delay > kStandingQueueDelay &&
                                                   arrivals_.received_byte_count <
                                                       arrivals_.covered_byte_count * (1 - kMaxRandomLossFraction));
  const double max_byte_count = arrivals_.received_byte_count / (1 - overflow_.random_loss_rate);
  const WireRate covered_rate{
      (is_dropping ? std::min(arrivals_.covered_byte_count, max_byte_count) : arrivals_.covered_byte_count) /
      arrivals_.duration_s};
  // What was lost beyond the peak rate has overflowed, however random it looks.
  const WireRate received_rate{arrivals_.received_byte_count / arrivals_.duration_s};
  const WireRate arrival_rate = std::min(covered_rate, std::max(received_rate, peak_rate_));
  const bool has_grown = share_ > overflow_.rate * (1 + kShareGrowthStep);
  share_ = std::max(arrival_rate, share_ / (1 + (to_seconds(interval) / to_seconds(kShareFallTime))));
  if (!overflow_.is_active && !is_dropping) {
    overflow_.min_share = std::min(share_, peak_rate_) * (1 - kLongDrainFraction);
    overflow_.min_share_end_time = report_time_ + kQueuedShareMemory;
  } else if (queue_delay < kSaturatedQueueDelay && report_time_ < overflow_.min_share_end_time) {
    share_ = std::max(share_, overflow_.min_share);
  }
  if (is_competing() && !is_dropping) share_ = std::max(share_, kCompetitionShare);
  saturation_time_ = slow_start_end_time_ = report_time_;
  if (overflow_.is_active) {
    const bool is_new = report_time_ > std::exchange(overflow_.time, report_time_) + (2 * kArrivalWindow);
    if (is_new || has_grown) overflow_.previous_rate = overflow_.rate;
    overflow_.rate = share_;
    const bool may_be_random =
        arrivals_.received_byte_count > arrivals_.covered_byte_count * (1 - kMaxRandomLossFraction);
    overflow_.max_received_rate = may_be_random ? std::max(overflow_.max_received_rate, received_rate) : WireRate{};
    overflow_.is_random |= received_rate < overflow_.max_received_rate * kRandomLossRateFraction;
  }

  if (window_ > kMinDrainWindow) {
    gain_ = kWindowBudgetGain;
  } else if (queue_delay > kSaturatedQueueDelay) {
    const double ratio = std::min(to_seconds(queue_delay) / to_seconds(kStandingQueueDelay), 1.0);
    gain_ = 1 - std::lerp(kShortDrainFraction, kLongDrainFraction, ratio);
  } else {
    gain_ = 1;
  }
}

void BacklogRegulator::grow_share(Duration response_time, Duration interval) {
  const double age_s = to_seconds(report_time_ - saturation_time_);
  const double response_s = to_seconds(response_time);
  const double growth = std::min(kInitialShareGrowth + (kShareGrowthStep * age_s / response_s), kMaxShareGrowth) *
                        std::clamp(std::sqrt(peak_rate_ / share_), 1.0, kMaxFairnessGain);
  const double growth_per_second = is_policed() ? kPolicedShareGrowth * (1 + (age_s * age_s)) : growth / response_s;
  share_ = share_ * (1 + (growth_per_second * to_seconds(interval)));
  gain_ = 1;
}

}  // namespace vuora
