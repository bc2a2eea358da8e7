#pragma once

#include "core/base/time.h"

namespace vuora {

/// The calling thread's cumulative use of its core.
struct ThreadUsage {
  Duration cpu_time{};
  std::int64_t preemption_count = 0;
};

[[nodiscard]] ThreadUsage read_thread_usage();

/// Spins for a few milliseconds, and returns whether the calling thread got enough of a core to run workers.
[[nodiscard]] bool probe_core_share();

/// Tells when other tasks leave a thread only a small part of its core. Such a thread is mostly preempted inside a
/// worker, which no other thread can then run; see journal/starved-threads.md.
class StarvationDetector {
 public:
  /// Records that the thread has run workers for `busy_duration` of wall time since the previous call. Returns whether
  /// it is starved. A stop of the whole process is no preemption.
  [[nodiscard]] bool record_usage(Duration busy_duration, const ThreadUsage& usage);

 private:
  ThreadUsage usage_;
};

}  // namespace vuora
