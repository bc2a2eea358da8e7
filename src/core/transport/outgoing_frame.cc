#include "core/transport/outgoing_frame.h"

#include "core/repair/reed_solomon.h"

namespace vuora {

OutgoingFrame::OutgoingFrame(Frame frame, const FragmentLayout& layout, std::size_t parity_count, BufferPool& pool)
    : frame_(std::move(frame)),
      fragment_count_(static_cast<std::uint16_t>(layout.get_data_count() + parity_count)),
      delivered_(layout) {
  if (parity_count == 0) return;
  parity_ = pool.acquire_buffer(parity_count * layout.get_fragment_size());
  encode_parity(layout, frame_.body, parity_.get_bytes());
}

ByteView OutgoingFrame::get_payload(std::size_t fragment_index) const {
  const FragmentLayout& layout = get_layout();
  const std::size_t size = layout.get_fragment_size();
  if (fragment_index < layout.get_data_count())
    return frame_.body.subspan(layout.get_data_offset(fragment_index), size);
  return parity_.get_bytes().subspan((fragment_index - layout.get_data_count()) * size, size);
}

SentBurst OutgoingFrame::plan_burst() const {
  SentBurst burst{.first_fragment_index = next_index_,
                  .datagram_count = static_cast<std::uint16_t>(get_unsent_count()),
                  .datagram_size = get_datagram_size(),
                  .kind = BurstKind::fragments,
                  .type = DatagramType::fragment};
  if (repairs_.empty()) return burst;
  burst.kind = BurstKind::repairs;
  burst.first_fragment_index = repairs_.front();
  burst.datagram_count = 1;
  while (burst.datagram_count < repairs_.size() &&
         repairs_[burst.datagram_count] == burst.first_fragment_index + burst.datagram_count) {
    ++burst.datagram_count;
  }
  return burst;
}

void OutgoingFrame::record_sent(const SentBurst& burst, WireRate pacing_rate) {
  end_sequence_ = burst.get_end_sequence();
  first_send_time_ = std::min(first_send_time_, burst.send_time);
  last_send_time_ = burst.send_time;
  pacing_rate_ = std::max(pacing_rate_, pacing_rate);
  if (burst.kind == BurstKind::fragments) {
    next_index_ += burst.datagram_count;
    if (!has_unsent_data()) dequeue_time_ = std::min(dequeue_time_, burst.send_time);
    return;
  }
  for (const std::size_t index : std::span(repairs_).first(burst.datagram_count)) {
    if (expected_) expected_->insert_fragment(index);
  }
  repairs_.erase(repairs_.begin(), repairs_.begin() + burst.datagram_count);
}

void OutgoingFrame::record_delivery(const SentBurst& datagrams) {
  for (std::size_t offset = 0; offset < datagrams.datagram_count; ++offset) {
    const std::size_t index = datagrams.first_fragment_index + offset;
    delivered_.insert_fragment(index);
    if (expected_) expected_->insert_fragment(index);
  }
  std::erase_if(repairs_, [&](std::size_t index) { return delivered_.can_decode_fragment(index); });
}

void OutgoingFrame::record_loss(const SentBurst& datagrams, DropCause cause) {
  if (is_delivered()) return;
  if (!expected_) {
    expected_ = std::make_unique<FragmentSet>(get_layout());
    for (std::size_t index = 0; index < fragment_count_; ++index) expected_->insert_fragment(index);
  }
  for (std::size_t offset = 0; offset < datagrams.datagram_count; ++offset) {
    const std::size_t index = datagrams.first_fragment_index + offset;
    if (!delivered_.has_fragment(index)) expected_->erase_fragment(index);
  }
  has_lost_repair_ = has_lost_repair_ || datagrams.kind == BurstKind::repairs;
  last_loss_reason_ =
      cause == DropCause::client_socket_overflow ? LossReason::client_socket_overflow : LossReason::network_loss;
}

void OutgoingFrame::queue_repairs(int copy_count) {
  if (!is_incomplete()) return;
  FragmentSet planned = *expected_;
  for (const std::size_t index : repairs_) planned.insert_fragment(index);
  boost::container::small_vector<std::uint16_t, kMaxBurstDatagramCount> indexes;
  for (std::uint16_t index = 0; !planned.can_decode_frame(); ++index) {
    if (planned.can_decode_fragment(index)) continue;
    planned.insert_fragment(index);
    indexes.push_back(index);
  }
  for (int copy = 0; copy < copy_count; ++copy) repairs_.insert(repairs_.end(), indexes.begin(), indexes.end());
}

void OutgoingFrame::queue_speculative_repair(std::uint16_t fragment_index) {
  if (!is_released() && repairs_.empty()) repairs_.push_back(fragment_index);
}

std::optional<LossReason> OutgoingFrame::find_loss_reason(LossReason unsent_reason) const {
  if (has_unsent_data()) return unsent_reason;
  if (is_incomplete()) return last_loss_reason_;
  return std::nullopt;
}

void OutgoingFrame::release_frame() {
  frame_.storage = {};
  frame_.body = {};
  parity_ = {};
  repairs_.clear();
  for (std::size_t index = next_index_; expected_ && index < fragment_count_; ++index) expected_->erase_fragment(index);
  fragment_count_ = next_index_;
}

FrameTransfer OutgoingFrame::describe_transfer(Timestamp now) const {
  FrameTransfer transfer{.descriptor = frame_.descriptor,
                         .enqueue_time = frame_.enqueue_time,
                         .dequeue_time = std::min(dequeue_time_, now),
                         .pacing_rate = pacing_rate_};
  if (first_send_time_ != kNever) {
    transfer.first_send_time = first_send_time_;
    transfer.last_send_time = last_send_time_;
    if (has_unsent_data()) {
      transfer.unsent_fraction = 1 - (static_cast<float>(next_index_ * get_layout().get_fragment_size()) /
                                      static_cast<float>(get_layout().get_body_size()));
    }
  }
  return transfer;
}

}  // namespace vuora
