#pragma once

#include "core/repair/fragment_set.h"
#include "core/transport/frame_transfer.h"
#include "core/transport/sent_history.h"

namespace vuora {

/// A started frame: its bytes until it is released, and what the client has of it.
class OutgoingFrame {
 public:
  OutgoingFrame(Frame frame, const FragmentLayout& layout, std::size_t parity_count, BufferPool& pool);

  [[nodiscard]] FrameIndex get_index() const { return frame_.descriptor.index; }
  [[nodiscard]] Timestamp get_send_deadline() const { return frame_.send_deadline; }
  [[nodiscard]] const FragmentLayout& get_layout() const { return delivered_.get_layout(); }
  [[nodiscard]] std::uint16_t get_datagram_size() const {
    return static_cast<std::uint16_t>(get_layout().get_fragment_size() + kFragmentOverhead);
  }
  [[nodiscard]] FragmentHeader get_header(std::size_t fragment_index) const {
    return {.frame_number = static_cast<std::uint32_t>(get_index()),
            .body_size = static_cast<std::uint32_t>(get_layout().get_body_size()),
            .fragment_index = static_cast<std::uint16_t>(fragment_index)};
  }
  [[nodiscard]] ByteView get_payload(std::size_t fragment_index) const;

  [[nodiscard]] bool has_parity() const { return !parity_.get_bytes().empty(); }
  [[nodiscard]] bool is_released() const { return frame_.body.empty(); }
  [[nodiscard]] bool is_delivered() const { return delivered_.can_decode_frame(); }
  [[nodiscard]] bool is_replaced(std::size_t fragment_index) const {
    return fragment_index < get_layout().get_data_count() && delivered_.can_decode_fragment(fragment_index);
  }
  /// Returns whether the client needs a repair that has not been sent.
  [[nodiscard]] bool is_incomplete() const { return expected_ && !expected_->can_decode_frame(); }
  [[nodiscard]] bool has_lost_repair() const { return has_lost_repair_; }
  [[nodiscard]] std::int64_t get_end_sequence() const { return end_sequence_; }
  /// Counts data and parity.
  [[nodiscard]] std::size_t get_unsent_count() const { return fragment_count_ - next_index_; }
  [[nodiscard]] std::size_t get_repair_count() const { return repairs_.size(); }
  [[nodiscard]] bool has_unsent_data() const { return next_index_ < get_layout().get_data_count(); }

  /// Returns the next consecutive fragments to send: repairs if there are any, and otherwise all unsent ones.
  [[nodiscard]] SentBurst plan_burst() const;
  void record_sent(const SentBurst& burst, WireRate pacing_rate);
  void record_delivery(const SentBurst& datagrams);
  void record_loss(const SentBurst& datagrams, DropCause cause);

  /// Queues `copy_count` copies of as many lost fragments as the parity does not replace.
  void queue_repairs(int copy_count);
  /// Queues a fragment whose delivery is unknown.
  void queue_speculative_repair(std::uint16_t fragment_index);

  /// Returns why the client cannot complete the frame with what has been sent, if that is known.
  [[nodiscard]] std::optional<LossReason> find_loss_reason(LossReason unsent_reason) const;
  /// Frees the frame's bytes, and cancels its unsent fragments and repairs.
  void release_frame();
  [[nodiscard]] FrameTransfer describe_transfer(Timestamp now) const;

 private:
  Frame frame_;
  std::uint16_t fragment_count_;
  std::uint16_t next_index_ = 0;
  bool has_lost_repair_ = false;
  LossReason last_loss_reason_ = LossReason::network_loss;
  std::int64_t end_sequence_ = 0;  // After its newest datagram.
  Timestamp first_send_time_ = kNever;
  Timestamp last_send_time_;
  Timestamp dequeue_time_ = kNever;
  WireRate pacing_rate_;
  FragmentSet delivered_;
  std::vector<std::uint16_t> repairs_;
  PooledBuffer parity_;
  /// The fragments that are delivered, in flight or unsent. Created at the first loss.
  std::unique_ptr<FragmentSet> expected_;
};

}  // namespace vuora
