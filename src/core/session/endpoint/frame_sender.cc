#include "core/session/endpoint/frame_sender.h"

#include "core/base/invariant.h"

namespace vuora {
namespace {

// EndpointIo has no writability event, so a backlog is polled.
constexpr Duration kPollInterval = 2ms;
constexpr std::size_t kMaxQueuedSize = 4 * kMaxFrameSize.count;

bool has_expired(const FrameDescriptor& descriptor, Timestamp now) {
  return now - descriptor.capture_time >= kFrameDeadline;
}

}  // namespace

FrameIndex FrameSender::submit_frame(const EncodedFrame& frame, Timestamp now) {
  const FrameDescriptor descriptor{next_index_, compute_reference_distance(frame), std::min(frame.capture_time, now)};
  const std::optional<LossReason> loss_reason = find_loss_reason(frame, descriptor);
  const PayloadBytes size{std::ssize(frame.payload)};
  ++next_index_;
  ++statistics_.frame_count;
  statistics_.frame_bytes += size;
  if (!frame.payload.empty()) last_encoded_index_ = descriptor.index;
  if (frame.is_keyframe && std::exchange(is_keyframe_granted_, false)) last_keyframe_size_ = size;

  if (queue_.empty()) batch_end_time_ = descriptor.capture_time + batch_delay_;
  if (frame.is_keyframe) batch_end_time_ = now;
  if (connection_ == nullptr || (queue_.empty() && now >= batch_end_time_ && connection_->is_writable())) {
    send_frame(descriptor, loss_reason, frame.payload, now);
  } else {
    const ByteView payload = loss_reason ? ByteView{} : frame.payload;
    queue_.push_back({descriptor, loss_reason, ByteVector(payload.begin(), payload.end())});
    queued_size_ += payload.size();
    poll_time_ = std::max(now, batch_end_time_);
  }
  return descriptor.index;
}

void FrameSender::start_epoch(DesktopSideConnection& connection, Activate activation,
                              std::optional<FrameIndex> client_next_index, LossReason interruption_reason) {
  // Either report of the client's next index may be outdated, and an unset one compares lower.
  const FrameIndex first_open_index = std::max(client_next_index, client_next_index_).value_or(next_index_);
  if (first_open_index > next_index_) {
    next_index_ = first_open_index;
    last_encoded_index_.reset();
  }
  acknowledge_outcomes(first_open_index);
  losses_.add_range(first_open_index, next_index_, interruption_reason);

  connection_ = &connection;
  held_frames_ = {};
  batch_delay_ = {};
  interrupted_index_ = last_sent_index_;
  interruption_reason_ = interruption_reason;
  activation.first_frame_index = next_index_;
  activation.last_keyframe_size = last_keyframe_size_;
  connection.send_message(activation);
  for (const LossNotice& notice : losses_.list_notices()) connection.send_message(notice);
}

void FrameSender::end_epoch() {
  connection_ = nullptr;
  queue_.clear();
  queued_size_ = 0;
}

void FrameSender::flush_frames(Timestamp now) {
  while (!queue_.empty()) send_oldest_frame(now);
}

void FrameSender::record_loss(const LossNotice& notice, Timestamp now) {
  losses_.add_notice(notice);
  reported_losses_.add_range(notice.first_index, notice.get_end_index(), LossReason::unknown);
  if (notice.reason != LossReason::encoder_skipped) statistics_.lost_frame_counts[notice.reason] += notice.frame_count;
  observer_.handle_frames_lost(notice, now);
}

void FrameSender::acknowledge_outcomes(FrameIndex index) {
  client_next_index_ = std::max(client_next_index_.value_or(0), std::min(index, next_index_));
  losses_.erase_before(*client_next_index_);
  unconfirmed_index_ = std::max(unconfirmed_index_, *client_next_index_);
  reported_losses_.erase_before(unconfirmed_index_);
}

void FrameSender::report_unconfirmed_frames(Timestamp now) {
  LossMap frames = reported_losses_;
  frames.add_range(std::exchange(unconfirmed_index_, next_index_), next_index_, LossReason::session_closed);
  for (const LossNotice& notice : frames.list_notices()) {
    if (notice.reason == LossReason::session_closed) record_loss(notice, now);
  }
}

void FrameSender::end_batch(Timestamp now) {
  if (now < std::exchange(batch_end_time_, now)) handle_timeout(now);
}

void FrameSender::handle_timeout(Timestamp now) {
  if (now < batch_end_time_) return;
  while (!queue_.empty() && (has_expired(queue_.front().descriptor, now) || connection_->is_writable())) {
    send_oldest_frame(now);
  }
  poll_time_ = now + kPollInterval;
}

std::optional<LossReason> FrameSender::find_loss_reason(const EncodedFrame& frame,
                                                        const FrameDescriptor& descriptor) const {
  if (frame.payload.empty()) return frame.is_dropped ? LossReason::encoder_dropped : LossReason::encoder_skipped;
  if (std::ssize(frame.payload) > kMaxFrameSize.count) return LossReason::frame_too_large;
  if (connection_ == nullptr || !cipher_.get_selected_id()) return LossReason::no_gateway;
  if (!frame.is_keyframe && descriptor.reference_distance == 0) return LossReason::reference_lost;
  if (!frame.is_keyframe && descriptor.get_reference_index() <= interrupted_index_) return interruption_reason_;
  if (queued_size_ + frame.payload.size() > kMaxQueuedSize) return LossReason::shed;
  return std::nullopt;
}

/// Returns 0 for a keyframe, and for a frame whose reference is not an earlier frame.
std::uint32_t FrameSender::compute_reference_distance(const EncodedFrame& frame) const {
  const FrameIndex reference_index = frame.reference_index.value_or(last_encoded_index_.value_or(next_index_));
  if (frame.is_keyframe || reference_index >= next_index_) return 0;
  const FrameIndex distance = next_index_ - reference_index;
  return std::in_range<std::uint32_t>(distance) ? static_cast<std::uint32_t>(distance) : 0;
}

void FrameSender::send_oldest_frame(Timestamp now) {
  const WaitingFrame frame = std::move(queue_.front());
  queue_.pop_front();
  queued_size_ -= frame.payload.size();
  send_frame(frame.descriptor, frame.loss_reason, frame.payload, now);
}

void FrameSender::send_frame(const FrameDescriptor& descriptor, std::optional<LossReason> loss_reason, ByteView payload,
                             Timestamp now) {
  if (!loss_reason && !has_expired(descriptor, now)) {
    VUORA_CHECK_INVARIANT(last_sent_index_ < descriptor.index);
    held_frames_.send_frame(*connection_, descriptor,
                            cipher_.seal_payload(SealContext::from_frame(descriptor), payload), now);
    last_sent_index_ = descriptor.index;
    return;
  }
  const LossNotice notice{descriptor.index, 1, loss_reason.value_or(LossReason::deadline_expired)};
  if (connection_ != nullptr) connection_->send_message(notice);
  record_loss(notice, now);
}

}  // namespace vuora
