#include "gateway/data_plane/starvation_detector.h"

#include <sys/resource.h>

#include <algorithm>
#include <ctime>
#include <fstream>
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
/// A starved thread waits in the run queue for over half of this.
constexpr Duration kRunQueueWindow = 2 * kMinStarvedDuration;
constexpr Duration kMinCoreProbeInterval = 250ms;
constexpr Duration kMaxCoreProbeInterval = 4s;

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

SchedulerTimes read_scheduler_times() {
  std::int64_t run_time_ns = 0;
  std::int64_t wait_time_ns = 0;
  std::ifstream("/proc/thread-self/schedstat") >> run_time_ns >> wait_time_ns;
  return {.run_time = run_time_ns * 1ns, .wait_time = wait_time_ns * 1ns};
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

bool StarvationDetector::needs_scheduler_times(Timestamp now) const {
  return now >= window_start_time_ + kRunQueueWindow;
}

bool StarvationDetector::record_scheduler_times(const SchedulerTimes& times, Timestamp now) {
  const SchedulerTimes previous = std::exchange(scheduler_times_, times);
  const Duration run_time = times.run_time - previous.run_time;
  const Duration wait_time = times.wait_time - previous.wait_time;
  return 2 * wait_time > now - std::exchange(window_start_time_, now) && run_time + wait_time > run_time * kMaxSlowdown;
}

bool CoreProbeBackoff::start_probe(Timestamp now) {
  if (now < probe_time_) return false;
  const bool follows_failure = now < probe_time_ + kMaxCoreProbeInterval;
  interval_ = follows_failure ? std::min(2 * interval_, kMaxCoreProbeInterval) : kMinCoreProbeInterval;
  probe_time_ = now + interval_;
  return true;
}

}  // namespace vuora
