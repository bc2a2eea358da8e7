#include "lab/workload/trace_encoder.h"

#include <algorithm>
#include <cmath>
#include <utility>

namespace vuora {

TraceEncoder::TraceEncoder(const Scenario& scenario, const SessionPlan& session, PayloadGenerator& payloads,
                           MonitorId monitor_id)
    : group_(scenario.groups[session.group_index]),
      session_id_(session.session_id),
      payloads_(payloads),
      player_(scenario, session, monitor_id),
      rate_control_(group_.max_rate) {}

EncoderCapabilities TraceEncoder::get_capabilities() const {
  return {.obeys_targets = group_.adaptive, .supports_reference_recovery = group_.adaptive};
}

void TraceEncoder::handle_rate_target(PayloadRate target) { get_newest_feedback().target = target; }

void TraceEncoder::set_frame_size_limit(PayloadBytes limit) {
  if (group_.limits_frame_size) rate_control_.set_buffer_limit(limit);
}

void TraceEncoder::handle_keyframe_grant(const KeyframeGrant& grant, Duration time) {
  get_newest_feedback().grant = grant;
  // An encoder of a static screen has no frames in its pipeline, so it answers no later than one at 20 fps.
  constexpr Duration kMaxPipelineInterval = 50ms;
  answer_time_ = std::max(time, player_.get_tick().time - player_.get_tick().interval) +
                 kMaxPipelineInterval * (group_.feedback_lag_frames + 1);
  if (is_capturing_) return;
  is_capturing_ = true;
  while (player_.get_tick().time < time) player_.advance_tick();
}

Duration TraceEncoder::get_next_tick() const {
  return is_capturing_ ? std::min(player_.get_tick().time, answer_time_) : kNoTick;
}

bool TraceEncoder::defer_tick(FrameRate max_frame_rate) {
  const TraceTick& tick = player_.get_tick();
  if (max_frame_rate == 0 || !group_.adaptive || answer_time_ < tick.time) return false;
  if (tick.size.count == 0 && !deferred_tick_) return false;
  const Duration interval = Duration(1s) / max_frame_rate;
  const Duration tick_interval = player_.get_frame_interval();
  apply_feedback(frame_count_);
  if (tick.time >= permitted_time_ || tick_interval >= interval || tick.is_keyframe || tick.forced_keyframe_size ||
      due_grant_) {
    permitted_time_ = std::clamp(permitted_time_, tick.time - std::min(tick_interval, interval), tick.time) + interval;
    return false;
  }
  deferred_tick_ = add_deferred_ticks(tick);
  ++frame_count_;
  player_.advance_tick();
  return true;
}

TraceTick TraceEncoder::add_deferred_ticks(TraceTick tick) {
  const std::optional<TraceTick> deferred = std::exchange(deferred_tick_, std::nullopt);
  if (!deferred) return tick;
  // Successive ticks mostly change the same regions, so the size grows as in RateControl::estimate_recovery_size.
  tick.size = {std::llround(std::hypot(tick.size.count, deferred->size.count))};
  tick.time = deferred->time;
  tick.interval += deferred->interval;
  return tick;
}

SourceFrame TraceEncoder::encode_frame(FrameIndex index) {
  const bool is_between_ticks = answer_time_ < player_.get_tick().time;
  const Duration deferral = deferred_tick_ ? get_next_tick() - deferred_tick_->time : 0ns;
  const TraceTick tick = add_deferred_ticks(is_between_ticks ? TraceTick{} : player_.get_tick());
  apply_feedback(frame_count_ + (is_between_ticks ? group_.feedback_lag_frames : 0));
  const FramePlan plan = plan_frame(index, tick);
  const auto has_grant = [](const Feedback& feedback) { return feedback.grant.has_value(); };
  if (!due_grant_ && std::ranges::none_of(delayed_feedback_, has_grant)) answer_time_ = kNoTick;
  rate_control_.charge_frame(plan.size);
  if (plan.is_keyframe) last_keyframe_index_ = index;
  ++frame_count_;
  if (!is_between_ticks) player_.advance_tick();
  return {.payload = payloads_.generate_payload(session_id_, index, plan.size),
          .is_keyframe = plan.is_keyframe,
          .reference_index = plan.reference_index,
          .rate_target = group_.adaptive ? rate_control_.get_target() : PayloadRate{},
          .is_skipped = plan.size.count == 0 && tick.size.count > 0,
          .deferral = deferral};
}

TraceEncoder::Feedback& TraceEncoder::get_newest_feedback() {
  // The lag stands for frames already in the encoder's pipeline, which is empty before the capture starts.
  const std::uint64_t due_frame_count = is_capturing_ ? frame_count_ + group_.feedback_lag_frames : 0;
  if (delayed_feedback_.empty() || delayed_feedback_.back().due_frame_count != due_frame_count) {
    delayed_feedback_.push_back({.due_frame_count = due_frame_count});
  }
  return delayed_feedback_.back();
}

void TraceEncoder::apply_feedback(std::uint64_t max_due_frame_count) {
  while (!delayed_feedback_.empty() && delayed_feedback_.front().due_frame_count <= max_due_frame_count) {
    const Feedback& feedback = delayed_feedback_.front();
    if (feedback.target) rate_control_.set_target(*feedback.target);
    if (feedback.grant) due_grant_ = feedback.grant;
    delayed_feedback_.erase(delayed_feedback_.begin());
  }
}

PayloadBytes TraceEncoder::get_granted_size(const KeyframeGrant& grant) const {
  if (!group_.adaptive || grant.byte_budget.count == 0) return group_.keyframe_size;
  return std::min(group_.keyframe_size, std::max(grant.byte_budget, kMinKeyframeBudget));
}

TraceEncoder::FramePlan TraceEncoder::plan_frame(FrameIndex index, const TraceTick& tick) {
  const PayloadBytes size = group_.adaptive ? rate_control_.limit_frame_size(tick.size, tick.interval) : tick.size;
  if (tick.forced_keyframe_size) {
    // A forced keyframe within the budget also answers the grant. A larger one leaves the grant for the next tick.
    if (due_grant_ && *tick.forced_keyframe_size <= get_granted_size(*due_grant_)) due_grant_.reset();
    return {.size = *tick.forced_keyframe_size, .is_keyframe = true};
  }
  if (due_grant_) {
    const FramePlan plan = plan_recovery(index, *due_grant_, size);
    due_grant_.reset();
    return plan;
  }
  if (!tick.is_keyframe || tick.size.count == 0) return {.size = size};
  return {.size = std::max(size, std::min(tick.size, kMinKeyframeBudget)), .is_keyframe = true};
}

TraceEncoder::FramePlan TraceEncoder::plan_recovery(FrameIndex index, const KeyframeGrant& grant,
                                                    PayloadBytes delta_size) const {
  // A keyframe empties the encoder's list of reference frames.
  const std::optional<FrameIndex> reference = grant.reference_index;
  if (!reference || !last_keyframe_index_ || *reference < *last_keyframe_index_ ||
      index - *reference > kMaxReferenceDistance) {
    return {.size = get_granted_size(grant), .is_keyframe = true};
  }
  const PayloadBytes size = std::max(delta_size, rate_control_.estimate_recovery_size(index - *reference));
  return {.size = std::min(size, get_granted_size(grant)), .reference_index = reference};
}

}  // namespace vuora
