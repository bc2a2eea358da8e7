#include "core/session/gateway/health_monitor.h"

#include <cmath>

namespace vuora {
namespace {

constexpr Duration kHealthTimeConstant = 500ms;
/// Bounds one sample, so that a heavy session counts no more than any other one at 60 fps.
constexpr double kMaxSampleWeight = 20;
/// Added to the weight of each mean, so that one lost datagram of a few means nothing.
constexpr double kPriorWeight = 20;
/// Desktops' streams stall for longer than this at 10% loss, and almost never at 2%.
constexpr double kDegradedStreamStallFraction = 0.03;
/// The reports of one stall that all streams had in common arrive within this time.
constexpr Duration kStallReportSpread = 500ms;

/// Under half of promise 5's 10%, which the mean then passes within one time constant.
constexpr double kSuspiciousLoss = 0.04;
/// A comparison that finds no difference lasts this long, so that it sees the next cut of a flapping link.
constexpr Duration kMinComparisonDuration = kHealthWindow + 500ms;
/// With this many requests, 10% more loss is significant on links that lose 2% in each direction.
constexpr double kMinComparedRequestCount = 500;
/// The interval between the probes of all clients together.
constexpr Duration kTotalProbeInterval = 1500us;
/// Equal loss passes this many standard deviations in one of 30,000 tests.
constexpr double kMinStandardScore = 4;
constexpr double kInconclusiveEvidence = 0.5;
/// After these times, a comparison that found excess loss, or did not, is repeated.
constexpr Duration kConfirmationDelay = 3s;
constexpr Duration kExplanationLifetime = 30s;

double update_weighted_mean(WeightedFraction& mean, WeightedFraction sample, double decay) {
  const double scale = kMaxSampleWeight / std::max(sample.weight, kMaxSampleWeight);
  mean.sum = (mean.sum * decay) + (std::clamp(sample.sum, 0.0, sample.weight) * scale);
  mean.weight = (mean.weight * decay) + (sample.weight * scale);
  return mean.sum / (mean.weight + kPriorWeight);
}

}  // namespace

double HealthMonitor::Comparison::compute_evidence() const {
  // The last term excludes the slight bias of a full queue against whichever probe arrives second.
  return (loss_count - reference_loss_count) /
         std::max({kMinStandardScore * std::sqrt(loss_count + reference_loss_count + 1),
                   kSuspiciousLoss * request_count, reference_loss_count});
}

void HealthMonitor::add_sample(const HealthSample& sample, double process_stall_fraction, Timestamp now) {
  const std::scoped_lock lock(mutex_);
  now = std::max(now, sample_time_.value_or(now));
  const Duration interval = now - std::exchange(sample_time_, now).value_or(now);
  const double decay = std::exp(-to_seconds(interval) / to_seconds(kHealthTimeConstant));
  // The gateway's own stalls delay the streams too, and have their own threshold.
  const auto [stall_sum, stall_weight] = sample.stream_stall;
  const double stream_stall =
      update_weighted_mean(stream_stall_, {stall_sum - (process_stall_fraction * stall_weight), stall_weight}, decay);
  if (sample.has_new_stall && stall_times_[0] < now - kStallReportSpread) stall_times_ = {now, stall_times_[0]};
  const bool is_stall_repeated = stall_times_[1] > now - kHealthWindow - kStallReportSpread;
  peak_process_stall_fraction_ = std::max(
      process_stall_fraction, peak_process_stall_fraction_ - (to_seconds(interval) / to_seconds(2 * kHealthWindow)));
  if (process_stall_fraction >= kDegradedStallFraction) {
    // A fraction that falls fast is only what remains of a long pause.
    if (process_stall_fraction >= peak_process_stall_fraction_) record_evidence(DegradationCause::process_stalls, now);
  } else if (is_stall_repeated && stream_stall >= kDegradedStreamStallFraction) {
    record_evidence(DegradationCause::ingest_stalls, now);
  }
  const double loss = std::max(update_weighted_mean(downstream_loss_, sample.downstream_loss, decay),
                               update_weighted_mean(upstream_loss_, sample.upstream_loss, decay));
  update_comparison(sample.comparison, loss, now);
  is_comparing_ = comparison_.has_value();
}

void HealthMonitor::record_evidence(DegradationCause cause, Timestamp now) {
  cause_ = cause;
  evidence_time_ = now;
}

void HealthMonitor::update_comparison(const LossComparison& counts, double loss, Timestamp now) {
  if (!comparison_) {
    if (now >= comparison_end_time_ + kExplanationLifetime) explained_loss_ = 0;
    const bool is_due = has_excess_loss_ ? now >= comparison_end_time_ + kConfirmationDelay
                                         : loss >= kSuspiciousLoss + (2 * explained_loss_);
    if (is_due) comparison_ = Comparison{.start_time = now, .min_loss = loss};
    return;
  }
  comparison_->min_loss = std::min(comparison_->min_loss, loss);
  comparison_->request_count += counts.request_count;
  comparison_->loss_count += counts.loss_count;
  comparison_->reference_loss_count += counts.reference_loss_count;
  const double evidence = comparison_->compute_evidence();
  has_excess_loss_ = evidence >= 1;
  // A fault that began late in the comparison has left only part of the evidence.
  const Duration duration = evidence >= kInconclusiveEvidence ? 2 * kMinComparisonDuration : kMinComparisonDuration;
  const bool is_complete =
      comparison_->request_count >= kMinComparedRequestCount && now >= comparison_->start_time + duration;
  if (!has_excess_loss_ && !is_complete) return;
  if (has_excess_loss_) record_evidence(DegradationCause::uplink_loss, now);
  explained_loss_ = has_excess_loss_ ? 0 : comparison_->min_loss;
  comparison_end_time_ = now;
  comparison_.reset();
}

std::optional<Duration> HealthMonitor::get_comparison_interval() const {
  if (!is_comparing_) return std::nullopt;
  return kTotalProbeInterval * session_count_.load();
}

}  // namespace vuora
