#include "core/congestion/rise_tester.h"

#include <algorithm>

#include "core/congestion/pacing_limits.h"

namespace vuora {
namespace {

/// Jitter and a bucket of kMinBucketSize then raise a step's rate by less than promise 3 permits above kPeakPacingGain.
constexpr int kErrorsPerStep = 12;
constexpr Duration kMinStepDuration = 80ms;
constexpr WireBytes kMinStepSize = kMinBucketSize * 20;
/// A step that gains less has met the link's capacity.
constexpr double kMinStepGain = 1.05;
/// Each report renews the padding, which lasts for this plus the jitter.
constexpr Duration kPaddingDuration = 60ms;
/// Within these limits, the pause between tests is a quarter of the time since the fall.
constexpr Duration kMinTestInterval = 1s;
constexpr Duration kMaxTestInterval = 30s;

}  // namespace

WireRate RiseTester::add_report(const DeliveryReport& report, const DelayEstimator& delays, bool tolerates_queue,
                                Timestamp now) {
  if (!is_testing()) return {};
  has_met_limit_ = delays.get_queue_delay() > kSaturatedQueueDelay + delays.get_jitter() * 3 / 2;
  if (has_met_limit_ && !tolerates_queue) {
    stop_test(now);
    return {};
  }
  for (const DeliverySample& sample : report.samples) {
    if (first_sample_) {
      step_size_ += sample.size;
    } else if (sample.send_time >= step_time_) {
      first_sample_ = sample;
    }
  }
  if (!first_sample_ || step_size_ < kMinStepSize) return {};
  const DeliverySample& last_sample = report.samples.back();
  // Batching can shorten the arrivals, but the link has not proved more than was sent.
  const Duration send_duration = last_sample.send_time - first_sample_->send_time;
  const Duration duration = std::max(last_sample.arrival_time - first_sample_->arrival_time, send_duration);
  if (duration < std::max(kMinStepDuration, kErrorsPerStep * delays.get_timing_error())) return {};
  const WireRate rate = std::min(step_size_ / duration, proven_rate_ * kPeakPacingGain);
  if (rate < proven_rate_ * kMinStepGain) {
    has_met_limit_ = duration > send_duration + delays.get_jitter();
    stop_test(now);
    return {};
  }
  start_step(rate, now);
  return rate;
}

void RiseTester::schedule_test(Timestamp now) {
  step_time_ = kNever;
  fall_time_ = now;
  due_time_ = now + kMinTestInterval;
}

WireBytes RiseTester::poll_train_size(WireRate proven_rate, const DelayEstimator& delays, Timestamp now) {
  if (now < due_time_) return {};
  if (!is_testing()) start_step(proven_rate, now);
  return proven_rate * (kPaddingDuration + delays.get_jitter());
}

void RiseTester::stop_test(Timestamp now) {
  if (!is_testing()) return;
  step_time_ = kNever;
  due_time_ = now + std::clamp((now - fall_time_) / 4, kMinTestInterval, kMaxTestInterval);
}

void RiseTester::start_step(WireRate proven_rate, Timestamp now) {
  first_sample_.reset();
  step_size_ = {};
  proven_rate_ = proven_rate;
  step_time_ = now;
}

}  // namespace vuora
