#pragma once

#include <span>

#include "lab/scenario/scenario.h"

namespace vuora {

/// What a session's screen needs at one tick, before rate control.
struct TraceTick {
  Duration time{};
  Duration interval{};  // Since the previous tick.
  PayloadBytes size;
  bool is_keyframe = false;
  std::optional<PayloadBytes> forced_keyframe_size;
};

/// Loops a session's trace from its seeded offset and phase, and applies the group's `set_trace` and `force_keyframe`
/// events. The ticks depend only on the scenario, so a restarted desktop continues the same sequence.
class TracePlayer {
 public:
  /// `scenario` must outlive the player.
  TracePlayer(const Scenario& scenario, const SessionPlan& session, MonitorId monitor_id = 0);

  [[nodiscard]] const TraceTick& get_tick() const { return tick_; }
  void advance_tick();
  /// Returns the time from the current tick to the next.
  [[nodiscard]] Duration get_frame_interval() const;

 private:
  void select_trace(const FrameTrace& trace, double size_scale);
  void load_tick(Duration time, Duration interval);

  std::size_t group_index_;
  MonitorId monitor_id_;
  bool is_aligned_;
  std::uint64_t offset_seed_;
  std::span<const Event> pending_events_;
  const FrameTrace* trace_ = nullptr;
  double size_scale_ = 1;
  std::size_t offset_ = 0;
  std::size_t tick_count_ = 0;  // Since `trace_` was selected.
  TraceTick tick_;
};

}  // namespace vuora
