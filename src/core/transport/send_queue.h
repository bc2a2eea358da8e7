#pragma once

#include "core/transport/message_queue.h"
#include "core/transport/mtu_discovery.h"
#include "core/transport/outgoing_frames.h"

namespace vuora {

/// Orders everything that a validated path has to send. It holds the messages and the padding, and refers to the frames
/// and the MTU probes.
class SendQueue {
 public:
  /// While bulk messages wait, they get at least one byte for this many bytes of all other traffic, which is 5%.
  static constexpr std::int64_t kOtherBytesPerReservedByte = 19;

  /// The arguments must outlive the queue.
  SendQueue(OutgoingFrames& frames, MtuDiscovery& mtu, TransportCounters& counters);

  bool push_message(ByteView message) { return messages_.push_message(message, mtu_.get_datagram_size(), payload_id_); }
  bool push_bulk_message(ByteView message) {
    return bulk_messages_.push_message(message, mtu_.get_datagram_size(), payload_id_);
  }
  /// See MessageQueue::drop_last_payload.
  std::size_t drop_last_bulk_payload() { return bulk_messages_.drop_last_payload(); }
  void push_probes(const ProbeRequest& request, Timestamp now);
  /// Lets `size` bytes of other traffic replace padding of the requested train.
  void shorten_train(WireBytes size) { pending_probe_size_ -= std::min(size, pending_probe_size_); }
  void cancel_train() { pending_probe_size_ = {}; }

  /// Returns when a message or a ping is due; kNever if none is pending.
  [[nodiscard]] Timestamp get_urgent_time() const { return messages_.is_empty() ? ping_time_ : Timestamp::min(); }
  /// One of them must be due.
  [[nodiscard]] SentBurst plan_urgent_burst() const;
  /// Returns whether plan_bulk_burst has a burst.
  [[nodiscard]] bool has_bulk_traffic() const {
    return frames_.get_pending_size() > WireBytes{} || mtu_.has_pending_probe() || pending_probe_size_ > WireBytes{} ||
           !bulk_messages_.is_empty();
  }
  /// Returns whether waiting bulk messages have had less than their reserved part of the path's traffic.
  [[nodiscard]] bool is_bulk_message_due() const { return bulk_credit_.count > 0 && !bulk_messages_.is_empty(); }
  /// Returns an MTU probe, or else due bulk messages, repairs, fragments, a capacity probe or other bulk messages, in
  /// that order.
  [[nodiscard]] std::optional<SentBurst> plan_bulk_burst() const;
  /// Returns the payloads of a planned burst, or one payload that all its datagrams share. It omits fragments.
  [[nodiscard]] ByteView get_payloads(const SentBurst& burst) const;
  /// Removes the content of a burst that has left, and counts it.
  void record_sent(const SentBurst& burst);

  [[nodiscard]] std::size_t get_bulk_payload_count() const { return bulk_messages_.get_payload_count(); }
  [[nodiscard]] std::size_t get_bulk_byte_count() const { return bulk_messages_.get_size(); }
  /// Returns whether feedback has covered every requested capacity probe.
  [[nodiscard]] bool is_probe_complete() const {
    return pending_probe_size_ <= WireBytes{} && counters_.confirmed.covered.datagram_count >= probe_end_sequence_;
  }
  /// Returns whether only part of the requested train has left.
  [[nodiscard]] bool is_train_open() const { return has_train_started_ && pending_probe_size_ > WireBytes{}; }
  void list_hot_memory(PrefetchList& list) const { messages_.list_hot_memory(list); }

 private:
  void update_bulk_credit(const SentBurst& burst);

  OutgoingFrames& frames_;
  MtuDiscovery& mtu_;
  TransportCounters& counters_;
  MessageQueue messages_;
  MessageQueue bulk_messages_;
  WireBytes bulk_credit_;  // Other traffic that has passed bulk messages, less what their own bytes have paid for.
  WireBytes pending_probe_size_;
  std::int64_t probe_end_sequence_ = 0;
  Timestamp ping_time_ = kNever;
  Duration ping_interval_{};
  int pending_ping_count_ = 0;
  std::uint16_t payload_id_ = 0;
  bool has_train_started_ = false;
};

}  // namespace vuora
