#include "core/session/gateway/health_monitor.h"

#include <cmath>

namespace vuora {
namespace {

/// Added to the weight of each mean, so that one lost datagram of a few means nothing.
constexpr double kPriorWeight = 20;
/// Desktops' streams stall for longer than this at 10% loss, and almost never at 2%.
constexpr double kDegradedStreamStallFraction = 0.03;
/// The reports of one stall that all streams had in common arrive within this time.
constexpr Duration kStallReportSpread = 500ms;

}  // namespace

void HealthMonitor::add_sample(const HealthSample& sample, double process_stall_fraction, Timestamp now) {
  const std::scoped_lock lock(mutex_);
  now = std::max(now, sample_time_.value_or(now));
  const Duration interval = now - std::exchange(sample_time_, now).value_or(now);
  // The gateway's own stalls delay the streams too, and have their own threshold.
  const auto [stall_sum, stall_weight] = sample.stream_stall;
  stream_stall_.add_sample({std::max(stall_sum - (process_stall_fraction * stall_weight), 0.0), stall_weight}, now);
  const double stream_stall = stream_stall_.compute_mean(kPriorWeight);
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
  if (uplink_loss_.add_sample(sample.path, active_count_, now)) record_evidence(DegradationCause::uplink_loss, now);
  compared_direction_ = uplink_loss_.get_compared_direction();
}

void HealthMonitor::record_evidence(DegradationCause cause, Timestamp now) {
  cause_ = cause;
  evidence_time_ = now;
}

}  // namespace vuora
