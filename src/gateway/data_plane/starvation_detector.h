#pragma once

#include "core/base/time.h"

namespace vuora {

/// The calling thread's cumulative use of its core.
struct ThreadUsage {
  Duration cpu_time{};
  std::int64_t preemption_count = 0;
};

[[nodiscard]] ThreadUsage read_thread_usage();

/// The calling thread's cumulative time on a core, and in the kernel's run queue.
struct SchedulerTimes {
  Duration run_time{};
  Duration wait_time{};
};

[[nodiscard]] SchedulerTimes read_scheduler_times();

/// Spins for a few milliseconds, and returns whether the calling thread got enough of a core to run workers.
[[nodiscard]] bool probe_core_share();

/// Tells when other tasks leave a thread only a small part of its core. Such a thread is mostly preempted inside a
/// worker, which no other thread can then run, or wakes late while the other threads sleep; see
/// journal/starved-threads.md.
class StarvationDetector {
 public:
  /// Records that the thread has run workers for `busy_duration` of wall time since the previous call. Returns whether
  /// it is starved. A stop of the whole process is no preemption.
  [[nodiscard]] bool record_usage(Duration busy_duration, const ThreadUsage& usage);

  [[nodiscard]] bool needs_scheduler_times(Timestamp now) const;
  /// Returns whether the thread has been starved in the run queue since the previous call.
  [[nodiscard]] bool record_scheduler_times(const SchedulerTimes& times, Timestamp now);

 private:
  ThreadUsage usage_;
  SchedulerTimes scheduler_times_;
  Timestamp window_start_time_;
};

/// Spaces the calls of probe_core_share by all threads of a gateway. A probe spins, so on a host where every core is
/// busy it must be rare. After a false alarm, as when the whole process was stopped, all threads must return at once.
class CoreProbeBackoff {
 public:
  /// Returns whether a probe may start. It counts as a failure, which doubles the interval, until record_success.
  [[nodiscard]] bool start_probe(Timestamp now);
  void record_success() { probe_time_ = Timestamp::min(); }

 private:
  Timestamp probe_time_ = Timestamp::min();
  Duration interval_{};
};

}  // namespace vuora
