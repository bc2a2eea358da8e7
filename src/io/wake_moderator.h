#pragma once

#include "base/time.h"

namespace vuora {

struct ModerationSettings {
  /// The minimum interval between wake-ups is zero up to half of this event rate, and `max_interval` from it on.
  double full_events_per_second = 0;
  Duration max_interval{};
};

/// Coalesces a busy event loop's wake-ups, as a network card moderates interrupts. Waking a thread that waits on a
/// socket costs the sender and the thread more than a small message does; see journal/wake-ups.md.
class WakeModerator {
 public:
  explicit WakeModerator(ModerationSettings settings) : settings_(settings) {}

  void count_events(std::size_t event_count) { window_event_count_ += event_count; }
  /// Adapts the minimum interval to the event rate, and returns when it has passed since record_wake.
  [[nodiscard]] Timestamp update_wake_time();
  /// Sleeps until that time. Call it before each blocking wait.
  void delay_wake();
  void record_wake(Timestamp now) { last_wake_time_ = now; }

 private:
  ModerationSettings settings_;
  Duration min_interval_{};
  Timestamp last_wake_time_;
  Timestamp window_start_time_;
  std::size_t window_event_count_ = 0;
};

}  // namespace vuora
