#include "core/session/gateway/uplink_loss_detector.h"

#include <algorithm>
#include <cmath>

#include "core/protocol/messages.h"

namespace vuora {
namespace {

/// Under half of promise 5's 10%, which a PooledMean then passes within its time constant.
constexpr double kSuspiciousLoss = 0.04;
/// The mean of a steady loss varies by up to this factor.
constexpr double kLossNoiseFactor = 1.3;
/// A comparison continues while the loss is this far above that of the last seconds.
constexpr double kElevatedLoss = 0.03;
/// Loss of this level may be promise 5's 10%, so it is compared again from time to time.
constexpr double kHarmfulLoss = 0.08;
/// A verdict needs this much loss of the probes themselves.
constexpr double kMinProbeLoss = 0.055;
/// A comparison that finds nothing lasts this long, so that it sees the next cut of a flapping link.
constexpr Duration kMinComparisonDuration = kHealthWindow + 300ms;
/// With this prior weight, one lost datagram of a gateway's only static screen starts a comparison. Each false alarm
/// adds kFalseAlarmWeight, so that such a session on a lossy link is rarely probed.
constexpr double kLossPriorWeight = 3;
constexpr double kFalseAlarmWeight = 12;
constexpr double kFalseAlarmDecayPerSecond = 0.99;

/// The test's alternative: this gateway's probes are lost this many times as often as the other's. That is 10% of
/// uplink loss behind a link that loses 1.7%.
constexpr double kAlternativeLossRatio = 7;
/// With equal loss, a run of the test reaches a log-likelihood ratio of x with a probability under exp(-x).
constexpr double kConclusiveEvidence = 10;
/// Clients that lose more than kSuspiciousLoss on their own are compared again and again, and need a higher threshold.
constexpr double kLossyConclusiveEvidence = 15;
/// A comparison continues for kEvidenceLifetime after each loss that leaves the evidence above this.
constexpr double kInconclusiveEvidence = 2.5;
constexpr Duration kEvidenceLifetime = 700ms;
/// A client that has reported no probes for this long may be cut off, or have left, and so refutes nothing.
constexpr Duration kMaxComparisonSampleAge = 500ms;
/// No comparison ends before this many probes, of which 10% loss takes 20.
constexpr double kMinComparedProbeCount = 200;
constexpr double kUrgentProbeCount = 60;

/// An uplink whose capacity has fallen overflows until the pacing rate has followed, so its loss must outlast this
/// time. Fewer sessions than this count have no time for a second test, and their move harms no other gateway.
constexpr Duration kCongestionTimeout = 900ms;
constexpr int kMinCongestingSessionCount = 4;

/// The pause between comparisons within kRecheckDuration of excess loss.
constexpr Duration kConfirmationDelay = 3s;
/// Otherwise, the pause is this multiple of its duration.
constexpr int kComparisonPauseFactor = 10;
constexpr Duration kMaxComparisonPause = 30s;

WeightedFraction to_loss_fraction(DeliveryCounts counts) {
  return {static_cast<double>(counts.count_losses()), static_cast<double>(counts.sent_count)};
}

WeightedFraction compute_excess_loss(const ComparedCounts& counts) {
  const WeightedFraction tested = to_loss_fraction(counts.tested);
  const WeightedFraction reference = to_loss_fraction(counts.reference);
  if (reference.weight == 0) return {};
  return {tested.sum - (reference.sum / reference.weight * tested.weight), tested.weight};
}

/// Returns the log-likelihood ratio of kAlternativeLossRatio against equal loss, given the number of lost probes. It
/// does not depend on the loss of the client's own link.
double compute_log_likelihood_ratio(const ComparedCounts& counts) {
  const auto tested_count = static_cast<double>(counts.tested.sent_count);
  const auto reference_count = static_cast<double>(counts.reference.sent_count);
  if (tested_count == 0 || reference_count == 0) return 0;
  const double reference_ratio =
      (tested_count + reference_count) / ((kAlternativeLossRatio * tested_count) + reference_count);
  return (counts.tested.count_losses() * std::log(kAlternativeLossRatio * reference_ratio)) +
         (counts.reference.count_losses() * std::log(reference_ratio));
}

}  // namespace

bool UplinkLossDetector::add_sample(SampleSourceId source_id, const PathLossSample& sample, int session_count,
                                    Timestamp now) {
  LossComparison counts = sample.comparison;
  if (sample.overloads_link) counts[PathDirection::downstream] = {};
  for (const PathDirection direction : kEnumValues<PathDirection>) {
    const WeightedFraction loss = sample.is_tunnelled ? WeightedFraction{} : compute_excess_loss(counts[direction]);
    directions_[direction].excess_probe_loss.add_sample(source_id, loss, now);
  }
  const double rise = update_losses(sample, now);
  if (!comparison_) {
    const bool is_lossy = now < recheck_end_time_ || directions_[lossy_direction_].past_losses[0] >= kHarmfulLoss;
    if ((rise >= kSuspiciousLoss && !has_excess_loss_) || (is_lossy && now >= repetition_time_))
      comparison_ = Comparison{.start_time = now, .min_end_time = now + kMinComparisonDuration};
    return false;
  }
  if (now < comparison_->confirmation_time) return false;
  const double lost_count = counts[PathDirection::downstream].tested.count_losses();
  comparison_->congestion_balance += sample.may_be_congested ? lost_count : -lost_count;
  const bool is_conclusive = update_evidence(*comparison_, counts, session_count, now);
  if (comparison_->evidence[PathDirection::downstream] == 0) comparison_->congestion_balance = 0;
  const bool is_confirmation = now < recheck_end_time_ || comparison_->confirmation_time > now - kHealthWindow;
  if (is_conclusive && !is_confirmation && comparison_->congestion_balance > 0 &&
      session_count >= kMinCongestingSessionCount) {
    comparison_->evidence = {};
    comparison_->confirmation_time = now + kCongestionTimeout;
    comparison_->min_end_time = now + kCongestionTimeout + kHealthWindow;
    return false;
  }
  has_excess_loss_ = is_conclusive;
  if (has_excess_loss_) {
    recheck_end_time_ = now + kRecheckDuration;
  } else {
    if (comparison_->probe_count < kMinComparedProbeCount || rise >= kElevatedLoss || now < comparison_->min_end_time) {
      return false;
    }
    // A comparison explains only the loss that it has seen.
    if (directions_[lossy_direction_].past_losses[0] >= kSuspiciousLoss)
      repetition_time_ = now + std::min((now - comparison_->start_time) * kComparisonPauseFactor, kMaxComparisonPause);
    if (now >= recheck_end_time_) ++false_alarm_count_;
  }
  if (now < recheck_end_time_) repetition_time_ = now + kConfirmationDelay;
  comparison_.reset();
  return has_excess_loss_;
}

ComparisonState UplinkLossDetector::get_state() const {
  if (!comparison_) return {};
  const double probe_loss = directions_[lossy_direction_].probe_loss.compute_mean(kLossPriorWeight);
  return {true,
          (comparison_->probe_count < kUrgentProbeCount && history_time_ < comparison_->min_end_time) ||
              probe_loss >= kSuspiciousLoss,
          lossy_direction_};
}

double UplinkLossDetector::update_losses(const PathLossSample& sample, Timestamp now) {
  const bool is_history_due = now >= history_time_;
  if (is_history_due) {
    history_time_ = now + 1s;
    false_alarm_count_ *= kFalseAlarmDecayPerSecond;
  }
  double max_rise = 0;
  double max_loss = kElevatedLoss;
  for (const PathDirection direction : kEnumValues<PathDirection>) {
    DirectionState& state = directions_[direction];
    state.datagram_loss.add_sample(to_loss_fraction(sample.datagrams[direction]), now);
    const double loss = state.datagram_loss.compute_mean(kLossPriorWeight + (kFalseAlarmWeight * false_alarm_count_));
    max_rise = std::max(max_rise, loss - (kLossNoiseFactor * std::ranges::min(state.past_losses)));
    if (loss > max_loss) {
      max_loss = loss;
      lossy_direction_ = direction;
    }
    if (is_history_due) state.past_losses = {std::max(loss, 0.0), state.past_losses[0], state.past_losses[1]};
  }
  return max_rise;
}

bool UplinkLossDetector::update_evidence(Comparison& comparison, const LossComparison& counts, int session_count,
                                         Timestamp now) {
  comparison.probe_count += counts[PathDirection::downstream].tested.sent_count;
  // On a busy gateway, no single client's report can decide.
  const double max_step = std::max(2 * kConclusiveEvidence / std::max(session_count, 1), 2.0);
  bool is_conclusive = false;
  for (const PathDirection direction : kEnumValues<PathDirection>) {
    PooledMean& probe_loss = directions_[direction].probe_loss;
    probe_loss.add_sample(to_loss_fraction(counts[direction].tested), now);
    DeliveryCounts& reference = comparison.reference_counts[direction];
    reference += counts[direction].reference;
    double& evidence = comparison.evidence[direction];
    const double step = std::min(compute_log_likelihood_ratio(counts[direction]), max_step);
    evidence = std::clamp(evidence + step, 0.0, kLossyConclusiveEvidence);
    const double mean_loss = probe_loss.compute_mean(kLossPriorWeight);
    if (step <= 0 || mean_loss < kElevatedLoss) continue;
    if (evidence >= kInconclusiveEvidence)
      comparison.min_end_time = std::max(comparison.min_end_time, now + kEvidenceLifetime);
    if (mean_loss < kMinProbeLoss) continue;
    const TrimmedMean& excess_loss = directions_[direction].excess_probe_loss;
    if (excess_loss.has_samples_since(now - kMaxComparisonSampleAge) &&
        excess_loss.compute_mean(kLossPriorWeight, now) < kElevatedLoss)
      continue;
    const bool is_reference_lossy = reference.count_losses() > kSuspiciousLoss * reference.sent_count;
    is_conclusive = is_conclusive || evidence >= (is_reference_lossy ? kLossyConclusiveEvidence : kConclusiveEvidence);
  }
  return is_conclusive;
}

}  // namespace vuora
