#include "platform/io/wake_moderator.h"

#include <algorithm>
#include <thread>
#include <utility>

#include "platform/io/clock.h"

namespace vuora {

Duration WakeModerator::update_interval(Timestamp now) {
  constexpr Duration kRateWindow = 50ms;
  constexpr double kMinEventsPerWake = 1.6;  // With fewer, the sleep costs more than the wake-ups that it saves.
  if (now - window_start_time_ >= kRateWindow) {
    events_per_second_ = static_cast<double>(std::exchange(window_event_count_, 0)) /
                         to_seconds(now - std::exchange(window_start_time_, now));
    const double load =
        std::clamp((2 * events_per_second_ * to_seconds(max_interval_) / kMinEventsPerWake) - 1, 0.0, 1.0);
    min_interval_ = std::chrono::round<Duration>(max_interval_ * load);
  }
  return std::min(min_interval_, max_interval_);
}

void delay_wake(Timestamp time) {
  constexpr Duration kMinSleep = 20us;
  const Duration delay = time - get_monotonic_time();
  if (delay >= kMinSleep) std::this_thread::sleep_for(delay);
}

}  // namespace vuora
