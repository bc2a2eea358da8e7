#include "core/session/endpoint/client/frame_sequencer.h"

#include <algorithm>

#include "core/base/invariant.h"
#include "core/protocol/monitors.h"

namespace vuora {
namespace {

// 4 ms covers the error of the clock offset, and the time from the caller's clock reading to the frame's callback.
constexpr Duration kMaxShownAge = kFrameDeadline - 4ms;
// For each monitor: eight times its frames of one deadline at 60 fps.
constexpr std::size_t kMaxWaitingFrameCount = 128;
// A long run of lost frames is reported over several calls, so that it cannot block the caller's event loop.
constexpr std::size_t kMaxOutcomesPerCall = 4'096;

}  // namespace

void FrameSequencer::start_epoch(FrameIndex first_index) {
  end_epoch();
  if (!std::exchange(has_position_, true)) next_index_ = first_index;
  // A restarted desktop may reuse indexes, so no frame of an earlier epoch is a reference.
  reset_decoder();
  monitors_.resize(1);  // It may also have fewer monitors.
  unrefreshed_monitors_ = moving_monitors_ = 0;
}

void FrameSequencer::continue_epoch(const Continuation& continuation, Timestamp now) {
  for (auto& [index, frame] : frames_) {
    frame.age = measure_age(frame, now);
    frame.age_time = now;
  }
  resent_end_index_ = continuation.resent_end_index;
  const MonitorMask monitors = create_monitor_mask(static_cast<MonitorId>(monitors_.size()));
  moving_monitors_ = continuation.kind == ContinuationKind::planned_move ? monitors : 0;
  if (continuation.kind == ContinuationKind::planned_move) return;
  unrefreshed_monitors_ = continuation.kind == ContinuationKind::reroute_return ? 0 : monitors;
}

void FrameSequencer::track_refresh(const FrameOutcome& outcome) {
  if (outcome.loss_reason == LossReason::encoder_skipped) return;
  const MonitorMask monitors =
      outcome.monitor_id ? get_monitor_bit(*outcome.monitor_id) : create_monitor_mask(kMaxMonitorCount);
  if (outcome.loss_reason && !(displays_late_frames_ && !outcome.payload.empty())) {
    interrupted_monitors_ |= monitors;
    return;
  }
  const auto others = static_cast<MonitorMask>(~monitors);
  unrefreshed_monitors_ |= moving_monitors_ & interrupted_monitors_ & monitors;
  if (outcome.index >= resent_end_index_) {
    moving_monitors_ &= others;
    if (outcome.is_keyframe) unrefreshed_monitors_ &= others;
  }
  interrupted_monitors_ &= others;
}

void FrameSequencer::reset_decoder() {
  decoded_.reset();
  last_decoded_index_.reset();
  has_shown_keyframe_ = false;
  last_undecodable_index_.reset();
  newest_late_index_.reset();
  std::ranges::fill(monitors_, Monitor{});
}

void FrameSequencer::request_monitor_keyframe(MonitorId monitor_id, Timestamp min_capture_time) {
  if (monitor_id == 0 && monitors_.size() == 1) {
    request_keyframe(min_capture_time);
  } else if (monitor_id < monitors_.size()) {
    monitors_[monitor_id] = {.min_reference_index = next_index_};
  }
}

FrameSequencer::Monitor& FrameSequencer::get_monitor(MonitorId monitor_id) {
  if (monitor_id >= monitors_.size()) add_monitors(monitor_id + 1U);
  return monitors_[monitor_id];
}

void FrameSequencer::record_undecodable_frame(FrameIndex index, std::optional<MonitorId> monitor_id) {
  last_undecodable_index_ = std::max(last_undecodable_index_.value_or(0), index);
  if (!monitor_id) return;
  std::optional<FrameIndex>& last_index = get_monitor(*monitor_id).status.last_undecodable_index;
  last_index = std::max(last_index.value_or(0), index);
}

void FrameSequencer::request_keyframe(Timestamp min_capture_time) {
  reset_decoder();
  if (min_keyframe_capture_time_) return;
  min_keyframe_capture_time_ = std::max(min_capture_time, keyframe_capture_time_ + kMaxAnswerSpread);
  request_index_ = next_index_;
}

void FrameSequencer::end_epoch() {
  frames_.clear();
  notices_ = {};
  granted_index_.reset();
}

void FrameSequencer::add_frame(ReceivedFrame frame, Timestamp now) {
  const FrameIndex index = frame.descriptor.index;
  if (index < next_index_) {
    const bool is_duplicate = index < resent_end_index_ && decoded_[index % decoded_.size()];
    if (!is_duplicate) record_undecodable_frame(index, frame.descriptor.monitor_id);
    return;
  }
  frames_.try_emplace(index, std::move(frame));
  emit_outcomes(now);
}

void FrameSequencer::add_notice(const LossNotice& notice, Timestamp now) {
  if (notice.get_end_index() <= next_index_ || notice.monitor_id >= kMaxMonitorCount) return;
  notices_.add_notice(notice);
  emit_outcomes(now);
}

void FrameSequencer::settle_frames(FrameIndex end_index, Timestamp now) {
  settled_end_index_ = end_index;
  emit_outcomes(now);
}

void FrameSequencer::handle_timeout(Timestamp now) {
  if (now >= resume_time_) emit_outcomes(now);
}

ClientStatus FrameSequencer::get_status() const {
  ClientStatus status{.next_frame_index = has_position_ ? std::optional(next_index_) : std::nullopt,
                      .last_decoded_index = has_shown_keyframe_ ? last_decoded_index_ : std::nullopt,
                      .last_undecodable_index = last_undecodable_index_,
                      .newest_late_index = newest_late_index_};
  if (unrefreshed_monitors_ != 0) status.unrefreshed_monitors = unrefreshed_monitors_;
  if (monitors_.size() == 1) return status;
  status.monitors.emplace().reserve(monitors_.size());
  for (const Monitor& monitor : monitors_) {
    status.monitors->push_back(monitor.status);
    if (!monitor.has_shown_keyframe) status.monitors->back().last_decoded_index.reset();
  }
  return status;
}

FrameAge FrameSequencer::measure_age(const ReceivedFrame& frame, Timestamp now) const {
  if (!frame.age) return observer_.measure_frame_age(frame.descriptor.capture_time, now);
  const Duration wait_time = now - frame.age_time;
  return {frame.age->total + wait_time, frame.age->max_queue_delay + wait_time};
}

void FrameSequencer::emit_outcomes(Timestamp now) {
  if (!has_position_) return;
  resume_time_ = kNever;
  std::size_t outcome_count = 0;
  while (outcome_count < kMaxOutcomesPerCall && emit_next_outcome(now)) ++outcome_count;
  notices_.erase_before(next_index_);
  if (outcome_count == kMaxOutcomesPerCall) resume_time_ = now;
}

bool FrameSequencer::emit_next_outcome(Timestamp now) {
  if (!frames_.empty() && frames_.begin()->first == next_index_) {
    const ReceivedFrame frame = std::move(frames_.begin()->second);
    frames_.erase(frames_.begin());
    emit_frame(frame, now);
    return true;
  }
  std::optional<LossReason> reason = notices_.find_reason(next_index_);
  const bool can_wait = next_index_ >= settled_end_index_ && frames_.size() <= kMaxWaitingFrameCount * monitors_.size();
  if (can_wait && !reason) return false;
  if (can_wait && reason == LossReason::late) {
    if (!reordering_deadline_) reordering_deadline_ = observer_.get_reordering_deadline(next_index_);
    if (now < *reordering_deadline_) {
      resume_time_ = *reordering_deadline_;
      return false;
    }
  }
  // A `late` notice says only that the frame was sent and not acknowledged by its deadline.
  const bool is_missing = !reason || reason == LossReason::late;
  if (is_missing) reason = observer_.explain_missing_frame(next_index_, now);
  const std::optional<MonitorId> monitor_id = notices_.find_monitor_id(next_index_);
  if (is_missing || reason == LossReason::authentication_failed) record_undecodable_frame(next_index_, monitor_id);
  emit_outcome({.index = next_index_, .loss_reason = reason, .monitor_id = monitor_id}, now);
  return true;
}

void FrameSequencer::emit_frame(const ReceivedFrame& frame, Timestamp now) {
  FrameOutcome outcome{.index = next_index_,
                       .is_keyframe = frame.descriptor.is_keyframe(),
                       .gateway_id = frame.gateway_id,
                       .monitor_id = frame.descriptor.monitor_id};
  Monitor& monitor = get_monitor(frame.descriptor.monitor_id);
  if (is_decodable(frame.descriptor, monitor)) {
    outcome.payload = frame.payload;
    const FrameAge age = measure_age(frame, now);
    outcome.age = age.total;
    if (age.max_queue_delay >= kMaxShownAge) outcome.loss_reason = LossReason::late;
    const bool is_displayed = !outcome.loss_reason || displays_late_frames_;
    newest_late_index_ = is_displayed ? std::nullopt : std::optional(next_index_);
    VUORA_CHECK_INVARIANT(last_decoded_index_ < next_index_);
    monitor.status.last_decoded_index = last_decoded_index_ = next_index_;
    monitor.status.newest_late_index = newest_late_index_;
    const bool follows_request = monitors_.size() > 1 || now - age.total >= min_keyframe_capture_time_ ||
                                 (granted_index_ >= request_index_ && next_index_ >= granted_index_);
    if (outcome.is_keyframe) keyframe_capture_time_ = now - age.total;
    if (outcome.is_keyframe && is_displayed && follows_request) {
      monitor.has_shown_keyframe = has_shown_keyframe_ = true;
      if (std::exchange(min_keyframe_capture_time_, std::nullopt)) ended_request_index_ = request_index_;
    }
  } else {
    outcome.loss_reason = LossReason::reference_lost;
    record_undecodable_frame(next_index_, outcome.monitor_id);
  }
  emit_outcome(outcome, now);
}

void FrameSequencer::emit_outcome(const FrameOutcome& outcome, Timestamp now) {
  VUORA_CHECK_INVARIANT(outcome.index == next_index_);
  VUORA_CHECK_INVARIANT(frames_.empty() || frames_.begin()->first > next_index_);
  VUORA_CHECK_INVARIANT(outcome.payload.empty() || outcome.loss_reason.value_or(LossReason::late) == LossReason::late);
  decoded_[next_index_ % decoded_.size()] = last_decoded_index_ == next_index_;
  track_refresh(outcome);
  ++next_index_;
  reordering_deadline_.reset();
  observer_.handle_outcome(outcome, now);
}

bool FrameSequencer::is_decodable(const FrameDescriptor& descriptor, const Monitor& monitor) const {
  const FrameIndex reference_index = descriptor.get_reference_index();
  if (descriptor.is_keyframe() || reference_index == monitor.status.last_decoded_index) return true;
  return reference_index >= monitor.min_reference_index && reference_index < next_index_ &&
         descriptor.reference_distance <= kMaxReferenceDistance && decoded_[reference_index % decoded_.size()];
}

}  // namespace vuora
