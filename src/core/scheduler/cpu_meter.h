#pragma once

#include <algorithm>
#include <atomic>
#include <vector>

#include "core/base/time.h"

namespace vuora {

/// Measures the used fraction of the CPU time that the workers can get. Busy time is wall time, so it includes what
/// other tasks or a hypervisor take from a thread. One thread at a time may call take_utilization. The other functions
/// are thread-safe.
class CpuMeter {
 public:
  explicit CpuMeter(std::size_t thread_count) : threads_(thread_count) {}

  void add_busy_time(std::size_t thread_index, Duration duration) {
    threads_[thread_index].busy_time_ns.fetch_add(duration / 1ns, std::memory_order_relaxed);
  }
  /// Adds time for which a thread slept although it was due, and which it therefore could not have used.
  void add_lost_time(std::size_t thread_index, Duration duration) {
    threads_[thread_index].lost_time_ns.fetch_add(duration / 1ns, std::memory_order_relaxed);
  }
  /// Sets the used fraction of the process's CPU quota, or 0 if it has none.
  void set_quota_utilization(double utilization) { quota_utilization_ = utilization; }
  /// The quota is in cores, and 0 if there is none.
  void set_quota(double core_count) { quota_ = core_count; }
  [[nodiscard]] double get_quota() const { return quota_; }

  /// Returns the utilization of the busiest thread or of the quota. `interval` is the time since the previous call.
  [[nodiscard]] double take_utilization(Duration interval) {
    double utilization = quota_utilization_;
    for (Thread& thread : threads_) {
      const Duration busy_time = thread.busy_time_ns.exchange(0, std::memory_order_relaxed) * 1ns;
      const Duration lost_time = thread.lost_time_ns.exchange(0, std::memory_order_relaxed) * 1ns;
      // What remains of a stalled interval is too short to measure.
      const Duration usable_time = std::max({interval - lost_time, interval / 3, busy_time});
      utilization = std::max(utilization, to_seconds(busy_time) / to_seconds(usable_time));
    }
    return utilization;
  }

 private:
  struct alignas(64) Thread {
    std::atomic<std::int64_t> busy_time_ns = 0;
    std::atomic<std::int64_t> lost_time_ns = 0;
  };

  std::vector<Thread> threads_;
  std::atomic<double> quota_utilization_ = 0;
  std::atomic<double> quota_ = 0;
};

}  // namespace vuora
