#include "gateway/data_plane/wake_policy.h"

#include <algorithm>
#include <utility>

namespace vuora {
namespace {

/// Delay ranks above CPU time, so one thread hardly waits, and many threads do not multiply the cost of waking.
constexpr Duration kWakeIntervalPerThread = 80us;
constexpr Duration kMaxWakeInterval = 600us;
/// Without heavy streams, a frame waits for no other, so it can wait this many times longer for its thread.
constexpr int kLightLoadFactor = 3;
constexpr Duration kHeavyInputLifetime = 2s;
/// About 100 sessions. Fewer cost so little CPU time that their delay matters more.
constexpr double kMinLightTickEventsPerSecond = 6'000;

Duration compute_wake_interval(std::size_t thread_count) {
  return std::min(kWakeIntervalPerThread * static_cast<int>(thread_count), kMaxWakeInterval);
}

}  // namespace

WakePolicy::WakePolicy(std::size_t worker_count)
    : worker_count_(worker_count),
      urgent_input_(kMaxDeferral),
      timers_(kMaxDeferral),
      deferrable_input_(kMaxDeferral) {}

void WakePolicy::count_events(EventCounts counts) {
  has_heavy_input_ = has_heavy_input_ || counts.has_heavy_input;
  is_pacing_ = is_pacing_ || counts.is_pacing;
  urgent_input_.count_events(counts.urgent);
  timers_.count_events(counts.get_total());
  deferrable_input_.count_events(counts.get_total());
}

WakeLimits WakePolicy::compute_limits(std::size_t thread_count, Timestamp wake_time) {
  if (std::exchange(has_heavy_input_, false)) heavy_input_end_time_ = wake_time + kHeavyInputLifetime;
  const Duration max_interval = wake_time < heavy_input_end_time_
                                    ? compute_wake_interval(std::max(thread_count, worker_count_ / 2))
                                    : std::min(compute_wake_interval(worker_count_) * kLightLoadFactor, kMaxDeferral);
  urgent_input_.set_max_interval(max_interval);
  timers_.set_max_interval(max_interval);
  const Duration urgent_interval = urgent_input_.update_interval(wake_time);
  const WakeLimits limits{.urgent_input = wake_time + urgent_interval,
                          .timer = wake_time + timers_.update_interval(wake_time),
                          .deferrable_input = wake_time + deferrable_input_.update_interval(wake_time),
                          .expects_input = urgent_interval == max_interval};
  has_light_load_ =
      wake_time >= heavy_input_end_time_ && urgent_input_.get_events_per_second() >= kMinLightTickEventsPerSecond;
  const Timestamp tick_time = wake_time + kLightTickInterval;
  const bool uses_tick = (!std::exchange(is_pacing_, false) && has_light_load_) || lacks_cpu_time_;
  return uses_tick ? WakeLimits{tick_time, tick_time, tick_time, true} : limits;
}

}  // namespace vuora
