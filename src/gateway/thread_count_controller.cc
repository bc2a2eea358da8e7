#include "gateway/thread_count_controller.h"

#include <algorithm>
#include <cmath>

namespace vuora {
namespace {

/// Above this utilization, a thread's workers delay each other, so the thread count doubles.
constexpr double kMaxUtilization = 0.95;
/// After a window without such an overload, the count falls as far as the busiest thread stays under this utilization.
constexpr double kTargetUtilization = 0.8;
constexpr Duration kWindowDuration = 200ms;

}  // namespace

ThreadCountController::ThreadCountController(std::size_t worker_count, Timestamp now, std::size_t core_count)
    : worker_count_(worker_count),
      max_thread_count_(std::min(worker_count, core_count)),
      thread_count_(max_thread_count_),
      increase_time_(now),
      window_start_time_(now),
      busy_durations_(worker_count) {}

bool ThreadCountController::report_load(std::size_t thread_index, Duration busy_duration, Timestamp start_time,
                                        Timestamp now) {
  const std::scoped_lock lock(mutex_);
  const std::size_t previous_count = thread_count_;
  busy_durations_[thread_index] += busy_duration;
  if (busy_duration > (now - start_time) * kMaxUtilization) {
    // An interval that mostly preceded an increase does not show its effect.
    if (now - increase_time_ >= kReportInterval) {
      thread_count_ = std::min(2 * previous_count, max_thread_count_);
      increase_time_ = now;
    }
  } else if (now - window_start_time_ >= kWindowDuration) {
    const auto worker_count = static_cast<double>(worker_count_);
    const double max_utilization = to_seconds(std::ranges::max(busy_durations_)) / to_seconds(now - window_start_time_);
    const double worker_load = max_utilization / std::ceil(worker_count / static_cast<double>(previous_count));
    const double workers_per_thread = std::clamp(std::floor(kTargetUtilization / worker_load), 1.0, worker_count);
    thread_count_ = std::min(previous_count, static_cast<std::size_t>(std::ceil(worker_count / workers_per_thread)));
  } else {
    return false;
  }
  window_start_time_ = now;
  std::ranges::fill(busy_durations_, Duration{});
  return thread_count_ != previous_count;
}

}  // namespace vuora
