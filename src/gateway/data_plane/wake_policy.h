#pragma once

#include "platform/io/wake_moderator.h"

namespace vuora {

/// Input events that count towards moderation. Datagrams and high-rate streams are deferrable.
struct EventCounts {
  std::size_t urgent = 0;
  std::size_t deferrable = 0;
  bool has_heavy_input = false;  // A high-rate stream was read.
  bool is_pacing = false;        // See GatewayShard::is_pacing.

  [[nodiscard]] std::size_t get_total() const { return urgent + deferrable; }
};

/// The earliest time at which each cause may wake a thread.
struct WakeLimits {
  Timestamp urgent_input;
  Timestamp timer;
  Timestamp deferrable_input;
  bool expects_input = false;  // Urgent input is so frequent that the thread need not wait for it after the limit.
};

/// Limits how often a worker thread wakes, separately for each cause; see journal/wake-ups.md.
class WakePolicy {
 public:
  static constexpr Duration kMaxDeferral = 1ms;
  /// The fixed interval of a busy thread whose frames all leave at once; see journal/frame-cost.md.
  static constexpr Duration kLightTickInterval = 2ms;

  explicit WakePolicy(std::size_t worker_count);

  void count_events(EventCounts counts);
  /// While the gateway lacks CPU time, the thread runs on the fixed tick whatever its load, because waking is most of
  /// the cost of a thread that a quota keeps mostly idle.
  void set_cpu_shortage(bool lacks_cpu_time) { lacks_cpu_time_ = lacks_cpu_time; }
  /// Returns the limits for the wait after a round that started at `wake_time`, while `thread_count` threads run.
  [[nodiscard]] WakeLimits compute_limits(std::size_t thread_count, Timestamp wake_time);
  /// Returns the longest interval between two rounds under the latest limits, if input is pending.
  [[nodiscard]] Duration get_max_interval() const {
    return has_light_load_ || lacks_cpu_time_ ? kLightTickInterval : kMaxDeferral;
  }

 private:
  std::size_t worker_count_;
  bool has_heavy_input_ = false;  // Since the last compute_limits.
  bool is_pacing_ = false;        // The same.
  bool has_light_load_ = false;
  bool lacks_cpu_time_ = false;
  Timestamp heavy_input_end_time_;
  WakeModerator urgent_input_;
  WakeModerator timers_;
  WakeModerator deferrable_input_;
};

}  // namespace vuora
