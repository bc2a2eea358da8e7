#include "lab/workload/trace_player.h"

#include <cmath>

#include "lab/workload/hashing.h"

namespace vuora {
namespace {

std::uint64_t derive_monitor_seed(std::string_view label, const Scenario& scenario, const SessionPlan& session,
                                  MonitorId monitor_id) {
  return derive_seed(label, {scenario.seed, session.session_id + (std::uint64_t{monitor_id} << 32)});
}

}  // namespace

TracePlayer::TracePlayer(const Scenario& scenario, const SessionPlan& session, MonitorId monitor_id)
    : group_index_(session.group_index),
      monitor_id_(monitor_id),
      is_aligned_(scenario.groups[group_index_].aligned),
      offset_seed_(derive_monitor_seed("trace_offset", scenario, session, monitor_id)),
      pending_events_(scenario.events) {
  const Group& group = scenario.groups[group_index_];
  select_trace(*group.trace, group.size_scale);
  const double phase =
      is_aligned_ ? 0 : to_unit_interval(derive_monitor_seed("frame_phase", scenario, session, monitor_id));
  load_tick(from_seconds(phase * to_seconds(get_frame_interval())), get_frame_interval());
}

void TracePlayer::advance_tick() {
  const Duration interval = get_frame_interval();
  ++tick_count_;
  load_tick(tick_.time + interval, interval);
}

void TracePlayer::select_trace(const FrameTrace& trace, double size_scale) {
  trace_ = &trace;
  size_scale_ = size_scale;
  offset_ = offset_seed_ % trace.frames.size();
  tick_count_ = 0;
}

Duration TracePlayer::get_frame_interval() const {
  // Aligned sessions share the trace's timestamps, which may be irregular, and differ only in their sizes.
  const auto& frames = trace_->frames;
  const std::size_t index = ((is_aligned_ ? 0 : offset_) + tick_count_) % frames.size();
  return (index + 1 < frames.size() ? frames[index + 1].time : trace_->period) - frames[index].time;
}

void TracePlayer::load_tick(Duration time, Duration interval) {
  tick_ = {.time = time, .interval = interval};
  for (; !pending_events_.empty() && pending_events_[0].time <= time; pending_events_ = pending_events_.subspan(1)) {
    const Event& event = pending_events_[0];
    if (event.group_index != group_index_ || event.monitor_id.value_or(monitor_id_) != monitor_id_) continue;
    if (event.action == Action::set_trace) select_trace(*event.trace, event.size_scale);
    if (event.action == Action::force_keyframe) tick_.forced_keyframe_size = event.keyframe_size;
  }
  const TraceFrame& frame = trace_->frames[(offset_ + tick_count_) % trace_->frames.size()];
  const PayloadBytes scaled_size{std::llround(static_cast<double>(frame.size.count) * size_scale_)};
  tick_.size = std::max(scaled_size, std::min(frame.size, PayloadBytes{1}));
  tick_.is_keyframe = frame.is_keyframe;
}

}  // namespace vuora
