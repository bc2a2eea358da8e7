#include "gateway/wake_policy.h"

#include <algorithm>

namespace vuora {
namespace {

/// Delay ranks above CPU time, so one worker hardly waits, and many workers do not multiply the cost of waking.
constexpr Duration kWakeIntervalPerWorker = 80us;
constexpr Duration kMaxWakeInterval = 600us;

Duration compute_wake_interval(std::size_t worker_count) {
  return std::min(kWakeIntervalPerWorker * static_cast<int>(worker_count), kMaxWakeInterval);
}

}  // namespace

WakePolicy::WakePolicy(std::size_t worker_count)
    : urgent_input_(compute_wake_interval(worker_count)), timers_(urgent_input_), deferrable_input_(kMaxDeferral) {}

void WakePolicy::count_events(EventCounts counts) {
  urgent_input_.count_events(counts.urgent);
  timers_.count_events(counts.get_total());
  deferrable_input_.count_events(counts.get_total());
}

WakeLimits WakePolicy::compute_limits(Timestamp wake_time) {
  return {.urgent_input = wake_time + urgent_input_.update_interval(wake_time),
          .timer = wake_time + timers_.update_interval(wake_time),
          .deferrable_input = wake_time + deferrable_input_.update_interval(wake_time)};
}

}  // namespace vuora
