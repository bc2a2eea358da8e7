#include "io/wake_moderator.h"

#include <algorithm>
#include <thread>
#include <utility>

#include "io/clock.h"

namespace vuora {

Timestamp WakeModerator::update_wake_time() {
  constexpr Duration kRateWindow = 50ms;
  const Timestamp now = get_monotonic_time();
  if (now - window_start_time_ >= kRateWindow) {
    const double events_per_second = static_cast<double>(std::exchange(window_event_count_, 0)) /
                                     to_seconds(now - std::exchange(window_start_time_, now));
    const double load = std::clamp((2 * events_per_second / settings_.full_events_per_second) - 1, 0.0, 1.0);
    min_interval_ = from_seconds(to_seconds(settings_.max_interval) * load);
  }
  return last_wake_time_ + min_interval_;
}

void WakeModerator::delay_wake() {
  constexpr Duration kMinSleep = 20us;
  const Duration delay = update_wake_time() - get_monotonic_time();
  if (delay >= kMinSleep) std::this_thread::sleep_for(delay);
}

}  // namespace vuora
