#include "gateway/data_plane/thread_count_controller.h"

#include <algorithm>
#include <cmath>

namespace vuora {
namespace {

/// The thread count doubles when a thread exceeds this utilization. A thread with two workers may exceed it for
/// kMaxOverloadDuration, as in a wave of keyframes, because a light frame then waits for only one other worker.
constexpr double kMaxUtilization = 0.95;
constexpr Duration kMaxOverloadDuration = 40ms;
/// After a window without an increase, the count falls as far as the busiest thread should stay under this utilization.
constexpr double kTargetUtilization = 0.8;
/// Two workers of this utilization fit one thread, where they share their wake-ups; see journal/per-message-cost.md.
constexpr double kMaxPairedWorkerLoad = 0.58;
/// The window doubles when a lower count lasts less than kMinStableDuration, and is reset when it lasts longer.
constexpr Duration kMinWindowDuration = 200ms;
constexpr Duration kMaxWindowDuration = 64 * kMinWindowDuration;
constexpr Duration kMinStableDuration = 1s;

}  // namespace

ThreadCountController::ThreadCountController(std::size_t worker_count, Timestamp now, std::size_t core_count)
    : worker_count_(worker_count),
      core_count_(core_count),
      max_thread_count_(std::min(worker_count, core_count)),
      thread_count_(max_thread_count_.load()),
      window_start_time_(now),
      window_duration_(kMinWindowDuration),
      busy_durations_(worker_count),
      overload_start_times_(worker_count, now) {}

bool ThreadCountController::report_load(std::size_t thread_index, Duration busy_duration, Timestamp start_time,
                                        Timestamp now) {
  const std::scoped_lock lock(mutex_);
  const std::size_t previous_count = thread_count_;
  busy_durations_[thread_index] += busy_duration;
  if (busy_duration > (now - start_time) * kMaxUtilization) {
    has_overload_ = true;
  } else {
    overload_start_times_[thread_index] = now;
  }
  const Duration max_overload_duration = 2 * previous_count >= worker_count_ ? kMaxOverloadDuration : kReportInterval;
  if (now - overload_start_times_[thread_index] >= max_overload_duration) {
    increase_count(now);
  } else if (now - window_start_time_ >= window_duration_) {
    decrease_count(now);
  } else {
    return false;
  }
  window_start_time_ = now;
  has_overload_ = false;
  std::ranges::fill(busy_durations_, Duration{});
  return thread_count_ != previous_count;
}

bool ThreadCountController::set_quota(double core_count) {
  const auto worker_count = static_cast<double>(worker_count_);
  const double workers_per_thread = core_count > 0 ? std::max(std::floor(worker_count / core_count), 1.0) : 1;
  const auto max_count = std::min(static_cast<std::size_t>(std::ceil(worker_count / workers_per_thread)), core_count_);
  if (max_count == max_thread_count_) return false;
  const std::scoped_lock lock(mutex_);
  max_thread_count_ = max_count;
  return thread_count_.exchange(std::min(thread_count_.load(), max_count)) > max_count;
}

void ThreadCountController::increase_count(Timestamp now) {
  std::ranges::fill(overload_start_times_, now);
  if (thread_count_ == max_thread_count_) return;
  thread_count_ = std::min(2 * thread_count_, max_thread_count_.load());
  const bool was_stable = now >= decrease_time_ + kMinStableDuration;
  window_duration_ = was_stable ? kMinWindowDuration : std::min(2 * window_duration_, kMaxWindowDuration);
}

void ThreadCountController::decrease_count(Timestamp now) {
  const auto worker_count = static_cast<double>(worker_count_);
  const double max_utilization = to_seconds(std::ranges::max(busy_durations_)) / to_seconds(now - window_start_time_);
  const double worker_load = max_utilization / std::ceil(worker_count / static_cast<double>(thread_count_));
  const double workers_per_thread =
      std::clamp(std::floor(kTargetUtilization / worker_load), worker_load <= kMaxPairedWorkerLoad ? 2.0 : 1.0,
                 has_overload_ ? 2.0 : std::max(worker_count, 2.0));
  const auto count = static_cast<std::size_t>(std::ceil(worker_count / workers_per_thread));
  if (count >= thread_count_) return;
  thread_count_ = count;
  decrease_time_ = now;
}

}  // namespace vuora
