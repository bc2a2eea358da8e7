#include "core/session/gateway/health_monitor.h"

#include <cmath>

namespace vuora {
namespace {

/// Added to the weight of each mean, so that one stall among a few heartbeats means nothing.
constexpr double kPriorWeight = 20;
/// Bounds StreamSample::stall_ratio, so that a few desktops with bad networks of their own degrade no busy gateway.
constexpr double kMaxStallRatio = 8;
constexpr double kStreamWeightPerSecond = 60;
constexpr double kMinStalledStreamFraction = 0.05;
/// Under half of promise 5's 10%. TCP repairs most such losses too quickly for a stall.
constexpr double kDegradedSegmentLoss = 0.045;
/// The other streams confirm the worst one's evidence with this fraction of a threshold.
constexpr double kConfirmingFraction = 0.5;
constexpr Duration kMaxStreamSampleAge = kStandbyHeartbeatInterval * 3 / 2;
/// The reports of one stall that all streams had in common arrive within this time.
constexpr Duration kStallReportSpread = 500ms;

/// A lasting fault renews the evidence of the gateway's own stalls continuously, and that of loss only at intervals.
Duration get_evidence_lifetime(DegradationCause cause) {
  switch (cause) {
    case DegradationCause::process_stalls:
      return kHealthWindow / 5;
    case DegradationCause::ingest_stalls:
      return kHealthWindow / 2;
    case DegradationCause::uplink_loss:
      break;
  }
  return kHealthWindow;
}

/// Returns whether `compute_mean` gives a confirming value for `stall_ratio` or one of `segment_losses`.
bool has_confirming_mean(const TrimmedMean& stall_ratio, const std::array<TrimmedMean, 2>& segment_losses,
                         const auto& compute_mean) {
  const double segment_loss = std::max(compute_mean(segment_losses[0]), compute_mean(segment_losses[1]));
  return std::max(compute_mean(stall_ratio) * kMaxStallRatio, segment_loss / kDegradedSegmentLoss) >=
         kConfirmingFraction;
}

}  // namespace

void HealthMonitor::add_sample(const HealthSample& sample, double process_stall_fraction, Timestamp now) {
  const std::scoped_lock lock(mutex_);
  now = std::max(now, sample_time_.value_or(now));
  const Duration interval = now - std::exchange(sample_time_, now).value_or(now);
  const StreamSample& stream = sample.stream;
  const auto weight = static_cast<double>(stream.heartbeat_count);
  // A stream that has stalled sends more heartbeats, which would bias a verdict that is weighted by them.
  const double time_weight = to_seconds(stream.duration) * kStreamWeightPerSecond;
  stall_ratio_.add_sample(sample.source_id, {time_weight * stream.stall_ratio / kMaxStallRatio, time_weight}, now);
  stalled_stream_fraction_.add_sample({stream.stall_ratio > 0 ? weight : 0, weight}, now);
  const double segment_loss = update_segment_losses(sample.source_id, sample.segments, now);
  const bool has_lasting_loss =
      segment_loss >= kDegradedSegmentLoss && segment_loss_times_.back() > now - kHealthWindow;
  has_stalling_streams_ = segment_loss >= kDegradedSegmentLoss / 2 ||
                          stalled_stream_fraction_.compute_mean(kPriorWeight) >= kMinStalledStreamFraction;
  if (stream.has_new_stall && stall_times_[0] < now - kStallReportSpread) stall_times_ = {now, stall_times_[0]};
  const bool is_stall_repeated = stall_times_[1] > now - kHealthWindow - kStallReportSpread;
  peak_process_stall_fraction_ = std::max(
      process_stall_fraction, peak_process_stall_fraction_ - (to_seconds(interval) / to_seconds(2 * kHealthWindow)));
  if (process_stall_fraction >= kDegradedStallFraction) {
    // A fraction that falls fast is only what remains of a long pause.
    if (process_stall_fraction >= peak_process_stall_fraction_) record_evidence(DegradationCause::process_stalls, now);
  } else if (has_lasting_loss ||
             (is_stall_repeated && stall_ratio_.compute_pooled_mean(kPriorWeight) * kMaxStallRatio >= 1)) {
    if (!is_ingest_fault_isolated(now)) record_evidence(DegradationCause::ingest_stalls, now);
  }
  if (uplink_loss_.add_sample(sample.source_id, sample.path, active_count_, now))
    record_evidence(DegradationCause::uplink_loss, now);
  comparison_state_ = uplink_loss_.get_state();
  uplink_loss_meter_.add_counts(sample.path.comparison, now);
}

void HealthMonitor::record_ingest_datagram(const SocketAddress& source, Duration extra_delay, Timestamp now) {
  if (!ingest_holds_.record_datagram(source, extra_delay, now) || compute_held_fraction(now) < kDegradedStallFraction)
    return;
  const std::scoped_lock lock(mutex_);
  // The gateway's own stalls hold the datagrams too, and have their own cause.
  if (peak_process_stall_fraction_ < kDegradedStallFraction) record_evidence(DegradationCause::ingest_stalls, now);
}

double HealthMonitor::update_segment_losses(SampleSourceId source_id, const SegmentLosses& sample, Timestamp now) {
  double max_loss = 0;
  for (std::size_t index = 0; index < sample.size(); ++index) {
    segment_losses_[index].add_sample(source_id, sample[index], now);
    max_loss = std::max(max_loss, segment_losses_[index].compute_pooled_mean(kPriorWeight));
    if (sample[index].sum > 0 && segment_loss_times_[0] < now - kStallReportSpread)
      segment_loss_times_ = {now, segment_loss_times_[0], segment_loss_times_[1]};
  }
  return max_loss;
}

bool HealthMonitor::is_ingest_fault_isolated(Timestamp now) const {
  const auto compute_mean = [now](const TrimmedMean& mean) { return mean.compute_mean(kPriorWeight, now); };
  return stall_ratio_.has_samples_since(now - kMaxStreamSampleAge) &&
         !has_confirming_mean(stall_ratio_, segment_losses_, compute_mean);
}

bool HealthMonitor::has_stalling_streams(SampleSourceId source_id) const {
  if (!has_stalling_streams_) return false;
  const std::scoped_lock lock(mutex_);
  const auto compute_mean = [source_id](const TrimmedMean& mean) {
    return mean.compute_source_mean(source_id, kPriorWeight);
  };
  return !is_ingest_fault_isolated(sample_time_.value_or(Timestamp{})) ||
         has_confirming_mean(stall_ratio_, segment_losses_, compute_mean);
}

bool HealthMonitor::is_stream_lossy(SampleSourceId source_id) const {
  const std::scoped_lock lock(mutex_);
  return std::ranges::any_of(segment_losses_, [source_id](const TrimmedMean& loss) {
    return loss.compute_source_mean(source_id, kPriorWeight) >= kDegradedSegmentLoss * kConfirmingFraction;
  });
}

bool HealthMonitor::is_fault_current(Timestamp now) const {
  return evidence_time_.load() >= now - get_evidence_lifetime(cause_);
}

void HealthMonitor::record_evidence(DegradationCause cause, Timestamp now) {
  cause_ = cause;
  evidence_time_ = now;
}

}  // namespace vuora
