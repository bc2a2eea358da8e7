#include "session/endpoint/frame_sequencer.h"

#include <algorithm>

namespace vuora {
namespace {

// 1 ms covers the drift and error of the clock offset.
constexpr Duration kMaxShownAge = kFrameDeadline - 1ms;
// A frame that could be shown waits no longer than this for earlier frames, which leaves room for a late timer.
constexpr Duration kMaxWaitingAge = kFrameDeadline - 25ms;
// How long a frame waits for the repetition of a lost notice.
constexpr Duration kNoticeTimeout = 150ms;
// A datagram may arrive this much after one that was sent later.
constexpr Duration kReorderMargin = 50ms;
// Eight times the frames of one deadline at 60 fps.
constexpr std::size_t kMaxWaitingFrameCount = 128;
// A long run of lost frames is reported over several calls, so that it cannot block the caller's event loop.
constexpr std::size_t kMaxOutcomesPerCall = 4'096;

}  // namespace

void FrameSequencer::start_epoch(FrameIndex first_index) {
  end_epoch();
  if (!std::exchange(has_position_, true)) next_index_ = first_index;
  epoch_first_index_ = first_index;
  // A restarted desktop may reuse indexes, so no frame of an earlier epoch is a reference.
  decoded_.reset();
  last_decoded_index_.reset();
  last_undecodable_index_.reset();
}

void FrameSequencer::end_epoch() {
  frames_.clear();
  notices_ = {};
  known_end_index_ = expired_end_index_ = 0;
  capture_bound_.reset();
  verdict_time_ = kNever;
}

void FrameSequencer::add_frame(ReceivedFrame frame, Timestamp now) {
  const FrameIndex index = frame.descriptor.index;
  if (index < next_index_) {
    last_undecodable_index_ = std::max(last_undecodable_index_.value_or(0), index);
    return;
  }
  known_end_index_ = std::max(known_end_index_, index + 1);
  frames_.try_emplace(index, WaitingFrame{std::move(frame), now});
  emit_outcomes(now);
}

void FrameSequencer::add_notice(const LossNotice& notice, Timestamp now) {
  if (notice.get_end_index() <= next_index_) return;
  notices_.add_notice(notice);
  known_end_index_ = std::max(known_end_index_, notice.get_end_index());
  emit_outcomes(now);
}

void FrameSequencer::handle_gateway_time(Timestamp gateway_time, Timestamp now) {
  if (capture_bound_ && capture_bound_->end_index > next_index_) {
    const bool has_expired = gateway_time - capture_bound_->gateway_time >= kFrameDeadline + kReorderMargin;
    if (!has_expired || next_index_ < epoch_first_index_) return;
    // The timer fires after the rest of this datagram, which may hold the notices.
    expired_end_index_ = capture_bound_->end_index;
    verdict_time_ = now;
  }
  if (observer_.explain_partial_frame(next_index_)) known_end_index_ = std::max(known_end_index_, next_index_ + 1);
  capture_bound_ = {known_end_index_, gateway_time};
}

void FrameSequencer::settle_frames(FrameIndex end_index, Timestamp now) {
  expired_end_index_ = std::max(expired_end_index_, end_index);
  emit_outcomes(now);
}

void FrameSequencer::handle_timeout(Timestamp now) {
  if (now >= verdict_time_) emit_outcomes(now);
}

ClientStatus FrameSequencer::get_status() const {
  return {.next_frame_index = has_position_ ? std::optional(next_index_) : std::nullopt,
          .last_decoded_index = last_decoded_index_,
          .last_undecodable_index = last_undecodable_index_};
}

void FrameSequencer::emit_outcomes(Timestamp now) {
  if (!has_position_) return;
  std::size_t outcome_count = 0;
  while (outcome_count < kMaxOutcomesPerCall && emit_next_outcome(now)) ++outcome_count;
  notices_.erase_before(next_index_);
  verdict_time_ = outcome_count == kMaxOutcomesPerCall ? now : compute_verdict_time();
}

bool FrameSequencer::emit_next_outcome(Timestamp now) {
  if (!frames_.empty() && frames_.begin()->first == next_index_) {
    const ReceivedFrame frame = std::move(frames_.begin()->second.frame);
    frames_.erase(frames_.begin());
    emit_frame(frame, now);
  } else if (const std::optional<LossReason> reason = notices_.find_reason(next_index_)) {
    emit_outcome({.index = next_index_, .loss_reason = reason}, now);
  } else if (now >= compute_verdict_time()) {
    last_undecodable_index_ = next_index_;
    emit_outcome({.index = next_index_, .loss_reason = explain_next_frame(now)}, now);
  } else {
    return false;
  }
  return true;
}

void FrameSequencer::emit_frame(const ReceivedFrame& frame, Timestamp now) {
  FrameOutcome outcome{.index = next_index_, .is_keyframe = frame.descriptor.is_keyframe()};
  if (is_decodable(frame.descriptor)) {
    outcome.payload = frame.payload;
    outcome.age = now - frame.descriptor.capture_time;
    if (outcome.age >= kMaxShownAge) outcome.loss_reason = LossReason::late;
    last_decoded_index_ = next_index_;
  } else {
    outcome.loss_reason = LossReason::reference_lost;
    last_undecodable_index_ = next_index_;
  }
  emit_outcome(outcome, now);
}

void FrameSequencer::emit_outcome(const FrameOutcome& outcome, Timestamp now) {
  decoded_[next_index_ % decoded_.size()] = last_decoded_index_ == next_index_;
  ++next_index_;
  observer_.handle_outcome(outcome, now);
}

Timestamp FrameSequencer::compute_verdict_time() const {
  if (next_index_ < expired_end_index_ || frames_.size() > kMaxWaitingFrameCount) return Timestamp::min();
  if (next_index_ < epoch_first_index_) return kNever;  // The gateway repeats the notice until it arrives.
  Timestamp verdict_time = kNever;
  for (const auto& [index, waiting] : frames_) {
    const Timestamp capture_time = waiting.frame.descriptor.capture_time;
    if (!is_decodable(waiting.frame.descriptor) || waiting.arrival_time >= capture_time + kMaxShownAge) continue;
    // A sequence gap is a sufficient reason, so the frame that can be shown need not wait for a notice.
    if (observer_.explain_partial_frame(next_index_).value_or(LossReason::late) != LossReason::late)
      return Timestamp::min();
    verdict_time = std::min({verdict_time, capture_time + kMaxWaitingAge, waiting.arrival_time + kNoticeTimeout});
  }
  return verdict_time;
}

LossReason FrameSequencer::explain_next_frame(Timestamp now) const {
  return observer_.explain_partial_frame(next_index_).value_or(observer_.explain_missing_frame(now));
}

bool FrameSequencer::is_decodable(const FrameDescriptor& descriptor) const {
  const FrameIndex reference_index = descriptor.get_reference_index();
  if (descriptor.is_keyframe() || reference_index == last_decoded_index_) return true;
  return reference_index < next_index_ && descriptor.reference_distance <= kMaxReferenceDistance &&
         decoded_[reference_index % decoded_.size()];
}

}  // namespace vuora
