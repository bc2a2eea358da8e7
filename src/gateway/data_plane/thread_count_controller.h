#pragma once

#include <atomic>
#include <mutex>
#include <vector>

#include "core/base/time.h"

namespace vuora {

/// Chooses how many threads run the workers. Few busy threads cost less CPU time than many that mostly sleep; see
/// journal/wake-ups.md. Thread-safe.
class ThreadCountController {
 public:
  /// The interval over which a thread measures its utilization.
  static constexpr Duration kReportInterval = 10ms;

  /// Starts with a thread for each worker, or for each core if those are fewer.
  ThreadCountController(std::size_t worker_count, Timestamp now, std::size_t core_count = SIZE_MAX);

  [[nodiscard]] std::size_t get_thread_count() const { return thread_count_; }
  /// Returns about what a thread's `busy_duration` would be with the highest thread count.
  [[nodiscard]] Duration scale_to_all_threads(Duration busy_duration) const {
    return busy_duration * static_cast<int>(thread_count_) / static_cast<int>(max_thread_count_);
  }
  /// Records that one thread has run its workers for `busy_duration` since `start_time`. Returns whether the thread
  /// count has changed.
  bool report_load(std::size_t thread_index, Duration busy_duration, Timestamp start_time, Timestamp now);
  /// Limits the count to the fewest threads that can use a CPU quota of `core_count`, which is 0 without one. More
  /// would spend it on waking, and be stopped sooner in each period. Returns whether the thread count has changed.
  bool set_quota(double core_count);

 private:
  void increase_count(Timestamp now);
  void decrease_count(Timestamp now);

  std::size_t worker_count_;
  std::size_t core_count_;
  std::atomic<std::size_t> max_thread_count_;
  std::atomic<std::size_t> thread_count_;
  std::mutex mutex_;
  Timestamp decrease_time_ = Timestamp::min();
  Timestamp window_start_time_;
  Duration window_duration_;
  bool has_overload_ = false;                    // In this window.
  std::vector<Duration> busy_durations_;         // By thread, in this window.
  std::vector<Timestamp> overload_start_times_;  // By thread.
};

}  // namespace vuora
