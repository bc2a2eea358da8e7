#include "core/session/endpoint/desktop/frame_sender.h"

#include "core/base/invariant.h"

namespace vuora {
namespace {

// EndpointIo has no writability event, so a backlog is polled.
constexpr Duration kPollInterval = 2ms;
constexpr std::size_t kMaxQueuedSize = 4 * kMaxFrameSize.count;
// Over 8 s at 60 fps. FramePositionStore::kHistoryLength has room for them and for as many later frames.
constexpr FrameIndex kPredecessorIndexCount = 512;
// A resent frame of this age still leaves in time. If it expired, its dependents would be lost although it has arrived.
constexpr Duration kMaxDuplicateAge = 150ms;

bool has_expired(const FrameDescriptor& descriptor, Timestamp now) {
  return now - descriptor.capture_time >= kFrameDeadline;
}

}  // namespace

FrameSender::FrameSender(const EndpointConfig& config, EndToEndCipher& cipher, LossReporter& reporter)
    : cipher_(cipher),
      reporter_(reporter),
      store_(config.token.claims.session_id, config.record_region),
      next_index_(config.next_frame_index.value_or(store_.get_next_index())),
      is_position_certain_(config.next_frame_index.has_value()),
      has_running_predecessor_(config.take_predecessor_region != nullptr),
      take_predecessor_region_(config.take_predecessor_region),
      session_id_(config.token.claims.session_id) {
  const FrameIndex stored_index = store_.get_next_index();
  for (FrameIndex index = stored_index - std::min(stored_index, FramePositionStore::kHistoryLength);
       index < std::min(stored_index, next_index_); ++index) {
    if (store_.is_skipped(index)) losses_.add_range(index, index + 1, LossReason::encoder_skipped);
  }
}

void FrameSender::skip_predecessor_indexes() {
  const FrameIndex end_index = next_index_ + kPredecessorIndexCount;
  losses_.add_range(next_index_, end_index, LossReason::encoder_skipped);
  first_skipped_index_ = next_index_;
  mark_predecessor_frames();
  if (connection_ != nullptr) send_losses(next_index_);
  for (; next_index_ < end_index; ++next_index_) store_.save_frame(next_index_, true);
}

void FrameSender::mark_predecessor_frames() {
  if (!first_skipped_index_ || !predecessor_position_) return;
  const FrameIndex stored_index = predecessor_position_->get_next_index();
  const FrameIndex end_index = std::min(stored_index, *first_skipped_index_ + kPredecessorIndexCount);
  LossMap losses;  // An index keeps its first reason.
  for (FrameIndex index = *first_skipped_index_; index < end_index; ++index) {
    const bool is_in_history = stored_index - index <= FramePositionStore::kHistoryLength;
    if (is_in_history && predecessor_position_->is_skipped(index)) continue;
    losses.add_range(index, index + 1, LossReason::desktop_restarted);
  }
  for (const LossNotice& notice : losses_.list_notices()) losses.add_notice(notice);
  losses_ = std::move(losses);
}

void FrameSender::adopt_predecessor_position(const FramePositionStore& position) {
  const FrameIndex end_index = position.get_next_index();
  if (end_index == 0) return;
  store_.save_client_id(position.get_client_id());
  if (end_index <= next_index_) return;
  last_encoded_indexes_ = {};
  next_index_ = std::max(next_index_, end_index - std::min(end_index, FramePositionStore::kHistoryLength));
  for (; next_index_ < end_index; ++next_index_) {
    const bool is_skipped = position.is_skipped(next_index_);
    if (is_skipped) losses_.add_range(next_index_, next_index_ + 1, LossReason::encoder_skipped);
    store_.save_frame(next_index_, is_skipped);
  }
}

FrameIndex FrameSender::submit_frame(const EncodedFrame& frame, Timestamp now) {
  if (std::exchange(has_running_predecessor_, false) && (!undelivered_index_ || is_awaiting_position())) {
    skip_predecessor_indexes();
  }
  const FrameDescriptor descriptor{next_index_, compute_reference_distance(frame), std::min(frame.capture_time, now),
                                   frame.monitor_id};
  const std::optional<LossReason> loss_reason = find_loss_reason(frame, descriptor);
  const PayloadBytes size{std::ssize(frame.payload)};
  ++next_index_;
  store_.save_frame(descriptor.index, loss_reason == LossReason::encoder_skipped);
  submit_times_.push_back(now);
  ++statistics_.frame_count;
  statistics_.frame_bytes += size;
  if (!frame.payload.empty()) last_encoded_indexes_.at(frame.monitor_id) = descriptor.index;
  if (loss_reason != LossReason::encoder_skipped) {
    newest_change_indexes_.resize(std::max<std::size_t>(newest_change_indexes_.size(), frame.monitor_id + 1U));
    newest_change_indexes_[frame.monitor_id] = descriptor.index;
  }
  if (frame.is_keyframe && std::exchange(is_keyframe_granted_, false)) last_keyframe_size_ = size;

  // No other frame would join the batch of an encoder that obeys its frame rate target.
  const bool expects_frame =
      std::exchange(capture_time_, descriptor.capture_time) > descriptor.capture_time - batch_delay_;
  if (queue_.empty()) batch_end_time_ = descriptor.capture_time + (expects_frame ? batch_delay_ : 0ns);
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

void FrameSender::start_epoch(DesktopSideConnection& connection, Activate activation, Timestamp client_start_time,
                              LossReason interruption_reason) {
  if (take_predecessor_region_) {
    adopt_predecessor_position(
        predecessor_position_.emplace(session_id_, std::exchange(take_predecessor_region_, nullptr)()));
    mark_predecessor_frames();
  }
  const AttachedClient& client = connection.get_attachment().value().client;
  const bool has_predecessor = !is_position_certain_ && client.highest_epoch > 0 && client.next_frame_index;
  // The client's position is final only once it has entered this epoch.
  awaited_epoch_ = has_predecessor ? std::optional(activation.epoch) : std::nullopt;
  const bool is_stored_position_foreign = has_predecessor && !undelivered_index_ &&
                                          next_index_ > statistics_.frame_count &&
                                          store_.get_client_id() != client.instance_id;
  if (is_stored_position_foreign) {
    next_index_ = 0;
    losses_ = {};
  }
  store_.save_client_id(client.instance_id);
  if (client.next_frame_index && !std::exchange(has_client_reported_, true)) client_next_index_.reset();
  // Either report of the client's next index may be outdated, and an unset one compares lower.
  const FrameIndex first_open_index =
      std::max(client.next_frame_index, client_next_index_).value_or(find_first_index(client_start_time));
  acknowledge_outcomes(first_open_index);
  losses_.add_range(first_open_index, next_index_, interruption_reason);

  connection_ = &connection;
  sent_frames_ = {};
  batch_delay_ = {};
  interrupted_index_ = last_sent_index_;
  interruption_reason_ = interruption_reason;
  epoch_start_index_ = chain_start_index_ = next_index_;
  progress_ = {.unsent_index = next_index_};
  undelivered_index_ = std::numeric_limits<FrameIndex>::max();
  activation.first_frame_index = has_client_reported_ ? next_index_ : first_open_index;
  activation.last_keyframe_size = last_keyframe_size_;
  connection.send_message(activation);
  send_losses(first_open_index);
}

FrameIndex FrameSender::find_resend_index(MoveCause cause, bool is_orderly, Timestamp now) const {
  FrameIndex index = progress_.unsent_index + (is_orderly && progress_.remaining_duration.milliseconds > 0 ? 1 : 0);
  if (cause == MoveCause::gateway_degraded) {
    // Such a gateway loses many of the frames that it sends.
    const auto recent = std::ranges::find_if(sent_frames_.get_entries(), [now](const SentFrames::Entry& entry) {
      return entry.descriptor.capture_time > now - kMaxDuplicateAge;
    });
    if (recent != sent_frames_.get_entries().end()) index = std::min(index, recent->descriptor.index);
  }
  return std::max(index, client_next_index_.value());
}

void FrameSender::continue_epoch(DesktopSideConnection& connection, Activate activation, LossReason interruption_reason,
                                 Timestamp now) {
  Continuation& continuation = activation.continuation.value();
  const bool is_orderly =
      continuation.kind == ContinuationKind::planned_move || continuation.kind == ContinuationKind::reroute_return;
  continuation.resent_end_index = get_sent_end_index();
  // A connection carries each index at most once.
  const FrameIndex first_index =
      std::min(std::max(find_resend_index(activation.cause, is_orderly, now), connection.get_sent_end_index()),
               continuation.resent_end_index);
  connection_->suspend_flow({first_index, continuation.kind == ContinuationKind::reroute},
                            continuation.resent_end_index);
  if (is_orderly) {
    continuation.start_delay = ShortDuration::from_duration(progress_.remaining_duration.to_duration() -
                                                            (now - connection_->get_update_time()));
  }
  reporter_.mark_interrupted();
  connection_ = &connection;
  sent_frames_.set_credit({});
  batch_delay_ = {};
  epoch_start_index_ = first_index;
  progress_ = {.unsent_index = first_index};
  undelivered_index_ = std::numeric_limits<FrameIndex>::max();
  handover_reason_ = continuation.kind == ContinuationKind::failover ? interruption_reason : LossReason::session_moved;
  handover_deadline_ = is_orderly ? now + kHandoverTimeout : now;
  activation.first_frame_index = first_index;
  activation.last_keyframe_size = last_keyframe_size_;
  activation.newest_change_indexes = newest_change_indexes_;
  connection.send_message(activation);
}

void FrameSender::resend_frames(PayloadRate rate, Timestamp now) {
  sent_frames_.remove_frames(0, now);
  const auto is_resendable = [&](const SentFrames::Entry& entry) {
    return entry.descriptor.index >= epoch_start_index_ && !losses_.find_reason(entry.descriptor.index);
  };
  PayloadBytes size;
  std::array<FrameIndex, kMaxMonitorCount> keyframe_indexes{};
  for (const SentFrames::Entry& entry : sent_frames_.get_entries()) {
    if (!is_resendable(entry)) continue;
    size += {std::ssize(entry.payload)};
    if (entry.descriptor.is_keyframe()) keyframe_indexes[entry.descriptor.monitor_id] = entry.descriptor.index;
  }
  if (size <= rate * kFrameDeadline) keyframe_indexes = {};
  std::vector<const SentFrames::Entry*> entries;
  FrameIndex index = epoch_start_index_;
  for (const SentFrames::Entry& entry : sent_frames_.get_entries()) {
    const FrameDescriptor& descriptor = entry.descriptor;
    if (!is_resendable(entry) || descriptor.index < keyframe_indexes[descriptor.monitor_id]) continue;
    losses_.add_range(std::exchange(index, descriptor.index + 1), descriptor.index, handover_reason_);
    entries.push_back(&entry);
  }
  losses_.add_range(index, get_sent_end_index(), handover_reason_);
  if (now >= handover_deadline_) {
    end_handover();
  } else {
    send_losses(client_next_index_.value());
  }
  connection_->flush_static_ticks();
  for (const SentFrames::Entry* entry : entries) connection_->send_frame(entry->descriptor, entry->payload, now);
}

void FrameSender::end_handover() {
  handover_deadline_ = kNever;
  const FrameIndex first_index = client_next_index_.value_or(epoch_start_index_);
  losses_.add_range(first_index, epoch_start_index_, handover_reason_);
  send_losses(first_index);
}

void FrameSender::handle_missing_frame(FrameIndex index) {
  if (index > next_index_) return;
  acknowledge_outcomes(index);
  progress_.unsent_index = std::min(progress_.unsent_index, index);
}

void FrameSender::send_losses(FrameIndex first_index) {
  LossMap losses = losses_;
  losses.erase_before(first_index);
  for (const LossNotice& notice : losses.list_notices()) connection_->send_message(notice);
}

FrameIndex FrameSender::find_first_index(Timestamp client_start_time) const {
  const auto frame_count =
      static_cast<FrameIndex>(submit_times_.end() - std::ranges::lower_bound(submit_times_, client_start_time));
  return std::max(undelivered_index_.value_or(next_index_), next_index_ - std::min(frame_count, next_index_));
}

void FrameSender::end_epoch(LossReason interruption_reason) {
  if (std::exchange(connection_, nullptr) == nullptr) return;
  handover_deadline_ = kNever;
  undelivered_index_ =
      std::min(undelivered_index_.value(), queue_.empty() ? next_index_ : queue_.front().descriptor.index);
  reporter_.mark_interrupted();
  for (const WaitingFrame& frame : queue_) {
    discard_frame(frame.descriptor, frame.loss_reason.value_or(interruption_reason));
  }
  queue_.clear();
  queued_size_ = 0;
}

void FrameSender::flush_frames(Timestamp now) {
  while (!queue_.empty()) send_oldest_frame(now);
}

void FrameSender::handle_gateway_notice(const LossNotice& notice, bool has_flow, Timestamp now) {
  // An interruption may have given only some of the frames another reason.
  for (std::uint32_t offset = 0; offset < std::min(notice.frame_count, LossNotice::kMaxDiscardedFrameCount); ++offset) {
    handle_discarded_frame({notice.first_index + offset, 1, notice.reason, notice.monitor_id}, has_flow, now);
  }
}

void FrameSender::handle_discarded_frame(const LossNotice& notice, bool has_flow, Timestamp now) {
  if (!has_flow && undelivered_index_ && notice.first_index >= epoch_start_index_) {
    undelivered_index_ = std::min(*undelivered_index_, notice.first_index);
  }
  if (losses_.find_reason(notice.first_index).value_or(notice.reason) != notice.reason) {
    reporter_.record_disputed_loss(notice, now);
    return;
  }
  losses_.add_range(notice.first_index, notice.get_end_index(), notice.reason);
  reporter_.record_loss(notice);
}

void FrameSender::handle_client_status(const AttachedClient& client, Timestamp now) {
  if (!client.next_frame_index) return;
  sent_frames_.remove_frames(*client.next_frame_index, now);
  if (!std::exchange(has_client_reported_, true) && client.next_frame_index < client_next_index_) {
    // A predecessor had activated the client after the report on which this epoch began.
    losses_.add_range(*client.next_frame_index, std::exchange(client_next_index_, std::nullopt).value(),
                      LossReason::desktop_restarted);
    if (connection_ != nullptr) send_losses(*client.next_frame_index);
  }
  acknowledge_outcomes(*client.next_frame_index);
  if (client.highest_epoch >= awaited_epoch_) awaited_epoch_.reset();
}

void FrameSender::handle_client_change(Timestamp now) {
  end_epoch(LossReason::client_restarted);
  client_next_index_.reset();
  has_client_reported_ = false;
  reporter_.retire_client(store_.get_client_id(), now);
}

void FrameSender::acknowledge_outcomes(FrameIndex index) {
  if (index > next_index_ && index <= Decoder::kMaxMagnitude) {
    next_index_ = index;
    last_encoded_indexes_ = {};
  }
  client_next_index_ = std::max(client_next_index_.value_or(0), std::min(index, next_index_));
  if (has_client_reported_) losses_.erase_before(*client_next_index_);
  reporter_.confirm_outcomes(*client_next_index_);
}

std::optional<std::uint64_t> FrameSender::find_stored_client() const {
  if (store_.get_client_id() == 0 || take_predecessor_region_ || store_.has_unconfirmed_end()) return std::nullopt;
  return store_.get_client_id();
}

void FrameSender::save_end(bool has_client_ended) {
  if (has_client_ended) store_.save_client_id(0);
  store_.save_end(store_.get_client_id() != 0 && has_unacknowledged_frames());
}

SessionStatistics FrameSender::get_statistics() const {
  SessionStatistics statistics = statistics_;
  statistics.lost_frame_counts = reporter_.get_counts();
  return statistics;
}

void FrameSender::end_batch(Timestamp now) {
  if (now < std::exchange(batch_end_time_, now)) handle_timeout(now);
}

void FrameSender::handle_timeout(Timestamp now) {
  if (now >= handover_deadline_) end_handover();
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
  if (connection_ == nullptr || !cipher_.get_selected_id() || is_awaiting_position()) return LossReason::no_gateway;
  if (!frame.is_keyframe && descriptor.reference_distance == 0) return LossReason::reference_lost;
  if (!frame.is_keyframe && descriptor.get_reference_index() <= interrupted_index_) return interruption_reason_;
  if (queued_size_ + frame.payload.size() > kMaxQueuedSize) return LossReason::shed;
  return std::nullopt;
}

/// Returns 0 for a keyframe, and for a frame whose reference is not an earlier frame.
std::uint32_t FrameSender::compute_reference_distance(const EncodedFrame& frame) const {
  const FrameIndex reference_index =
      frame.reference_index.value_or(last_encoded_indexes_.at(frame.monitor_id).value_or(next_index_));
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
    sent_frames_.send_frame(*connection_, descriptor,
                            cipher_.seal_payload(SealContext::from_frame(descriptor), payload), now);
    last_sent_index_ = descriptor.index;
    is_position_certain_ = true;
    reporter_.record_sent_frame(descriptor.index);
  } else {
    discard_frame(descriptor, loss_reason.value_or(LossReason::deadline_expired));
  }
}

void FrameSender::discard_frame(const FrameDescriptor& descriptor, LossReason reason) {
  // Static ticks of all monitors share one notice.
  const bool has_monitor = names_monitors_ && reason != LossReason::encoder_skipped;
  const LossNotice notice{descriptor.index, 1, reason,
                          has_monitor ? std::optional(descriptor.monitor_id) : std::nullopt};
  if (connection_ != nullptr) connection_->send_message(notice);
  // Without their monitors, the frames of an outage are one range.
  losses_.add_range(notice.first_index, notice.get_end_index(), reason);
  reporter_.queue_loss(descriptor.index, reason);
}

}  // namespace vuora
