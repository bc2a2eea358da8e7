#pragma once

#include "core/base/time.h"

namespace vuora {

/// Coalesces a busy event loop's wake-ups, as a network card moderates interrupts. Waking a thread that waits on a
/// socket costs the sender and the thread more than a small message does; see journal/wake-ups.md.
class WakeModerator {
 public:
  explicit WakeModerator(Duration max_interval) : max_interval_(max_interval) {}

  void set_max_interval(Duration max_interval) { max_interval_ = max_interval; }
  void count_events(std::size_t event_count) { window_event_count_ += event_count; }
  /// Returns the minimum interval between wake-ups. It rises from zero to `max_interval` with the event rate.
  [[nodiscard]] Duration update_interval(Timestamp now);
  /// Returns the event rate as of the last update_interval.
  [[nodiscard]] double get_events_per_second() const { return events_per_second_; }

 private:
  Duration max_interval_;
  Duration min_interval_{};
  double events_per_second_ = 0;
  Timestamp window_start_time_;
  std::size_t window_event_count_ = 0;
};

/// Sleeps until `time`, unless that is too soon to be worth a wake-up.
void delay_wake(Timestamp time);

}  // namespace vuora
