#include "gateway/thread_count_controller.h"

#include <algorithm>
#include <cmath>

namespace vuora {
namespace {

/// Above this utilization, a thread's workers delay each other, so the thread count doubles.
constexpr double kMaxUtilization = 0.85;
/// The count falls if no thread would have exceeded this utilization during the delay.
constexpr double kTargetUtilization = 0.75;
constexpr Duration kDecreaseDelay = 200ms;

}  // namespace

ThreadCountController::ThreadCountController(std::size_t worker_count, Timestamp now)
    : total_worker_count_(worker_count), thread_count_(worker_count), increase_time_(now), required_time_(now) {}

void ThreadCountController::report_utilization(double utilization, std::size_t worker_count, Timestamp now) {
  const std::scoped_lock lock(mutex_);
  const std::size_t thread_count = get_thread_count();
  if (utilization > kMaxUtilization) {
    // Reports whose interval began before an increase do not show its effect.
    if (worker_count > 1 && now - increase_time_ >= kReportInterval) {
      thread_count_ = std::min(2 * thread_count, total_worker_count_);
      increase_time_ = now;
    }
    required_time_ = now;
    return;
  }
  if (thread_count == 1) return;
  const double max_worker_count =
      std::ceil(static_cast<double>(total_worker_count_) / static_cast<double>(thread_count - 1));
  if (utilization * max_worker_count > kTargetUtilization * static_cast<double>(worker_count)) {
    required_time_ = now;
  } else if (now - required_time_ >= kDecreaseDelay) {
    // The fewest threads that run at most as many workers each.
    thread_count_ = static_cast<std::size_t>(std::ceil(static_cast<double>(total_worker_count_) / max_worker_count));
    required_time_ = now;
  }
}

}  // namespace vuora
