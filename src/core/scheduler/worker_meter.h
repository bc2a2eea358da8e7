#pragma once

#include <algorithm>
#include <deque>
#include <utility>

#include "core/protocol/messages.h"

namespace vuora {

/// A worker that runs this much later than it was due has stalled. Less is the jitter of timers and threads.
inline constexpr Duration kMinStallDuration = 5ms;

struct WorkerLoad {
  double saturated_fraction = 0;  // The part of the interval in which it left input or permitted turns.
  Duration input_delay{};         // The least wait of its most overdue stream in the interval.
  double stall_fraction = 0;      // Of the last kHealthWindow.
  std::size_t opened_stream_count = 0;
};

/// Measures whether one shard's worker keeps up with its work.
class WorkerMeter {
 public:
  /// Records a cycle that was due at `scheduled_time`.
  void record_cycle(Timestamp scheduled_time, Timestamp now) {
    const Timestamp previous_time = std::min(std::exchange(cycle_time_, now), scheduled_time);
    if (scheduled_time >= now - kMinStallDuration) return;
    // The stall began at an unknown time while the worker slept.
    stalls_.push_back({previous_time + ((scheduled_time - previous_time) / 2), now});
  }
  /// Returns how often a worker with little traffic must run to measure its stalls.
  [[nodiscard]] Duration get_tick_interval() const { return stalls_.empty() ? 20ms : kMinStallDuration; }

  void record_opened_stream() { ++opened_stream_count_; }

  /// Records the end of one round of reading and sending.
  void record_iteration(Duration input_delay, bool has_turns_left, Timestamp now) {
    min_input_delay_ = std::min(min_input_delay_.value_or(input_delay), input_delay);
    const bool follows_stall = !stalls_.empty() && stalls_.back().end_time > iteration_end_time_ &&
                               now - iteration_end_time_ > kMaxIterationDuration;
    if (had_turns_left_ && !follows_stall) saturated_duration_ += now - iteration_end_time_;
    had_turns_left_ = has_turns_left;
    iteration_end_time_ = now;
  }

  /// `interval` is the time since the previous call.
  [[nodiscard]] WorkerLoad take_load(Duration interval, Timestamp now) {
    const Timestamp window_start_time = now - kHealthWindow;
    while (!stalls_.empty() && stalls_.front().end_time <= window_start_time) stalls_.pop_front();
    Duration stall_duration{};
    for (const auto [start_time, end_time] : stalls_) {
      stall_duration += end_time - std::max(start_time, window_start_time);
    }
    return {.saturated_fraction = to_seconds(std::exchange(saturated_duration_, {})) / to_seconds(interval),
            .input_delay = std::exchange(min_input_delay_, {}).value_or(0ns),
            .stall_fraction = to_seconds(stall_duration) / to_seconds(kHealthWindow),
            .opened_stream_count = std::exchange(opened_stream_count_, 0)};
  }

 private:
  /// A longer one was stopped. A shorter one may have shared its core, which is a lack of CPU time.
  static constexpr Duration kMaxIterationDuration = 25ms;

  struct Stall {
    Timestamp start_time;
    Timestamp end_time;
  };

  Timestamp cycle_time_ = kNever;
  bool had_turns_left_ = false;
  Timestamp iteration_end_time_;
  std::optional<Duration> min_input_delay_;
  Duration saturated_duration_{};
  std::size_t opened_stream_count_ = 0;
  std::deque<Stall> stalls_;
};

}  // namespace vuora
