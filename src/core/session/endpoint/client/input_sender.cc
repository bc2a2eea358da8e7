#include "core/session/endpoint/client/input_sender.h"

#include <algorithm>

#include "core/repair/repair_policy.h"

namespace vuora {
namespace {

constexpr std::size_t kLengthPrefixSize = 2;
constexpr std::size_t kMaxBatchSize = kMaxApplicationMessageSize + kLengthPrefixSize;
// A batch repeats unacknowledged events up to this size, so the next event repairs a loss before the timer does.
constexpr std::size_t kMaxRedundantBatchSize = 300;
// The window is this large, or what kMaxInputRate sends before an acknowledgment is due.
constexpr WireBytes kMinWindowSize{8'000};
constexpr Duration kRetransmissionMargin = kInputAcknowledgmentInterval + 10ms;
constexpr int kMaxRetransmissionExponent = 2;
// With headers, this stays under the gateway's limit of 1 Mbit/s, beyond which it drops batches.
constexpr WireRate kMaxInputRate = WireRate::from_mbps(0.8);
// A batch is charged for at least this time, so a 1 kHz mouse costs the upstream 125 datagrams a second.
constexpr Duration kMinBatchInterval = 8ms;
// Headers and repeated events are most of a batch, so a path with a queue gets a third as many.
constexpr Duration kQueuedBatchInterval = 3 * kMinBatchInterval;
// Above kInputAcknowledgmentInterval and the usual jitter.
constexpr Duration kMinInputQueueDelay = 80ms;
constexpr Duration kInputQueueHoldTime = 10s;
// An event over kMaxKeystrokeSize is refused once the queue holds this much, which takes 0.6 s to send.
constexpr std::size_t kMaxQueuedInputSize = 64'000;
constexpr std::size_t kMaxKeystrokeSize = 64;

}  // namespace

InputSender::InputSender(ClientObserver& observer)
    : observer_(observer), rate_limit_(kMaxInputRate, 4 * kMinBatchInterval, Timestamp::min() + 1s) {}

std::optional<std::uint64_t> InputSender::queue_event(ByteView payload, Timestamp now) {
  const bool is_backlogged = compute_encoded_size(base_index_, get_end_index()) >= kMaxQueuedInputSize;
  if (events_.size() >= kMaxEventCount || (is_backlogged && payload.size() > kMaxKeystrokeSize)) return std::nullopt;
  events_.push_back({ByteVector(payload.begin(), payload.end()), now, end_offset_});
  end_offset_ += payload.size() + kLengthPrefixSize;
  return get_end_index() - 1;
}

void InputSender::set_stream_id(InputStreamId stream_id, Timestamp now) {
  if (stream_id_ == stream_id) return;
  stream_id_ = stream_id;
  abandon_events_before(sent_end_index_, now);
}

void InputSender::handle_acknowledgment(const InputAcknowledgment& acknowledgment, Timestamp now) {
  const std::uint64_t next_index = acknowledgment.next_index;
  const bool is_progress = next_index > base_index_ || (next_index == base_index_ && has_unreported_gap_);
  if (acknowledgment.stream_id != stream_id_ || next_index > sent_end_index_ || !is_progress) return;
  if (next_index > std::max(base_index_, repeated_end_index_)) {
    record_acknowledgment_delay(events_[next_index - 1 - base_index_], now);
  }
  erase_events_before(next_index);
  progress_time_ = now;
  has_unreported_gap_ = false;
  retransmission_count_ = 0;
  retransmission_time_ = kNever;
  if (next_send_index_ > base_index_) start_retransmission_timer(now);
}

void InputSender::record_acknowledgment_delay(const Event& event, Timestamp now) {
  const Duration delay = now - event.send_time;
  min_acknowledgment_delay_ = std::min(min_acknowledgment_delay_, delay);
  if (delay - min_acknowledgment_delay_ >= kMinInputQueueDelay) queue_end_time_ = now + kInputQueueHoldTime;
}

void InputSender::restart_transmission(Duration round_trip) {
  min_acknowledgment_delay_ = Duration::max();
  round_trip_ = round_trip;
  retransmission_count_ = 0;
  rewind_to_base();
}

std::optional<InputBatch> InputSender::poll_batch(bool is_path_lossy, Timestamp now) {
  const WireBytes window_size = std::max(kMinWindowSize, kMaxInputRate * (round_trip_ + kRetransmissionMargin));
  const bool can_send_event = next_send_index_ < get_end_index() &&
                              std::cmp_less(compute_encoded_size(base_index_, next_send_index_), window_size.count);
  if (!stream_id_ || now >= get_expiry_time() || (!can_send_event && !is_batch_due_)) return std::nullopt;
  if (now < rate_limit_.get_ready_time()) {
    batch_time_ = rate_limit_.get_ready_time();
    return std::nullopt;
  }

  std::uint64_t first_index = next_send_index_;
  std::uint64_t end_index = next_send_index_;
  while (end_index < get_end_index() && compute_encoded_size(first_index, end_index + 1) <= kMaxBatchSize) ++end_index;
  while (first_index > base_index_ && compute_encoded_size(first_index - 1, end_index) <= kMaxRedundantBatchSize) {
    --first_index;
  }
  InputBatch batch{*stream_id_, base_index_, first_index};
  for (std::uint64_t index = first_index; index < end_index; ++index) {
    batch.events.emplace_back(events_[index - base_index_].payload);
  }

  const WireBytes size{static_cast<std::int64_t>(compute_encoded_size(first_index, end_index))};
  rate_limit_.charge_bytes(
      std::max(size, kMaxInputRate * (now < queue_end_time_ ? kQueuedBatchInterval : kMinBatchInterval)), now);
  // A duplicate must not delay the next event.
  const bool can_duplicate = rate_limit_.get_ready_time() <= now - kMinBatchInterval;
  duplicate_time_ =
      is_path_lossy && can_duplicate && end_index > sent_end_index_ ? now + kMessageDuplicateDelay : kNever;
  next_send_index_ = end_index;
  for (; sent_end_index_ < end_index; ++sent_end_index_) events_[sent_end_index_ - base_index_].send_time = now;
  is_batch_due_ = false;
  if (retransmission_time_ == kNever) start_retransmission_timer(now);
  return batch;
}

Timestamp InputSender::get_next_timeout() const {
  return std::min({retransmission_time_, duplicate_time_, batch_time_, get_expiry_time()});
}

Timestamp InputSender::get_expiry_time() const {
  return events_.empty() ? kNever : std::max(events_.front().queue_time, progress_time_) + kInputTimeout;
}

void InputSender::handle_timeout(Timestamp now) {
  // Later events depend on the expired one, and the user made them without seeing the screen.
  if (now >= get_expiry_time()) abandon_events(now);
  if (now >= batch_time_) batch_time_ = kNever;
  if (now >= duplicate_time_) {
    duplicate_time_ = kNever;
    if (next_send_index_ > base_index_) --next_send_index_;
  }
  if (now >= retransmission_time_) {
    retransmission_count_ = std::min(retransmission_count_ + 1, kMaxRetransmissionExponent);
    rewind_to_base();
  }
}

std::size_t InputSender::compute_encoded_size(std::uint64_t first_index, std::uint64_t end_index) const {
  const auto get_offset = [this](std::uint64_t index) {
    return index == get_end_index() ? end_offset_ : events_[index - base_index_].start_offset;
  };
  return get_offset(end_index) - get_offset(first_index);
}

void InputSender::start_retransmission_timer(Timestamp now) {
  retransmission_time_ = now + (round_trip_ + kRetransmissionMargin) * (1 << retransmission_count_);
}

void InputSender::rewind_to_base() {
  next_send_index_ = base_index_;
  repeated_end_index_ = sent_end_index_;
  is_batch_due_ = has_unreported_gap_;
  retransmission_time_ = kNever;
}

void InputSender::erase_events_before(std::uint64_t index) {
  for (; base_index_ < index; ++base_index_) events_.pop_front();
  next_send_index_ = std::max(next_send_index_, index);
  sent_end_index_ = std::max(sent_end_index_, index);
}

void InputSender::abandon_events_before(std::uint64_t index, Timestamp now) {
  const std::uint64_t first_index = base_index_;
  if (index == first_index) return;
  erase_events_before(index);
  has_unreported_gap_ = true;
  rewind_to_base();
  observer_.handle_input_unconfirmed(first_index, index - first_index, now);
}

}  // namespace vuora
