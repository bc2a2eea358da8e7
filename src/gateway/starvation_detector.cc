#include "gateway/starvation_detector.h"

#include <sys/resource.h>

#include <ctime>
#include <utility>

#include "platform/io/clock.h"

namespace vuora {
namespace {

/// A thread that shares its core equally with one or two tasks still adds more capacity than delay.
constexpr int kMaxSlowdown = 4;
/// Shorter waits are the time slices of such tasks.
constexpr Duration kMinStarvedDuration = 20ms;
/// Longer than a time slice.
constexpr Duration kProbeCpuTime = 8ms;

Duration read_thread_cpu_time() {
  timespec time{};
  ::clock_gettime(CLOCK_THREAD_CPUTIME_ID, &time);
  return (time.tv_sec * 1s) + (time.tv_nsec * 1ns);
}

}  // namespace

ThreadUsage read_thread_usage() {
  rusage usage{};
  ::getrusage(RUSAGE_THREAD, &usage);
  return {.cpu_time = read_thread_cpu_time(), .preemption_count = usage.ru_nivcsw};
}

bool probe_core_share() {
  const Timestamp deadline = get_monotonic_time() + (kProbeCpuTime * kMaxSlowdown);
  const Duration end_cpu_time = read_thread_cpu_time() + kProbeCpuTime;
  while (get_monotonic_time() < deadline) {
    if (read_thread_cpu_time() >= end_cpu_time) return true;
  }
  return false;
}

bool StarvationDetector::record_usage(Duration busy_duration, const ThreadUsage& usage) {
  const ThreadUsage previous = std::exchange(usage_, usage);
  return busy_duration >= kMinStarvedDuration && busy_duration > (usage.cpu_time - previous.cpu_time) * kMaxSlowdown &&
         usage.preemption_count > previous.preemption_count;
}

}  // namespace vuora
