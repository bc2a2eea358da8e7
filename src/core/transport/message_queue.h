#pragma once

#include "core/base/prefetch.h"
#include "core/transport/sent_history.h"

namespace vuora {

/// Encoded messages that wait for the pacer, packed into datagram payloads in order of arrival.
class MessageQueue {
 public:
  static constexpr std::size_t kMaxMessageSize = kBaseDatagramSize - kControlOverhead;

  /// `type` is that of a datagram of whole messages.
  MessageQueue(BurstKind kind, DatagramType type, std::uint16_t max_payload_count)
      : kind_(kind), type_(type), max_payload_count_(max_payload_count) {}

  /// Divides a message that exceeds `datagram_size`, and increments `payload_id` for it.
  /// Returns false if `message` exceeds kMaxMessageSize, or the queue is full.
  bool push_message(ByteView message, std::size_t datagram_size, std::uint16_t& payload_id);

  [[nodiscard]] bool is_empty() const { return payloads_.empty(); }
  [[nodiscard]] std::size_t get_payload_count() const { return payloads_.size(); }
  [[nodiscard]] std::size_t get_size() const { return bytes_.size() - first_offset_; }
  /// Returns the first payloads of equal size and type. The queue must not be empty.
  [[nodiscard]] SentBurst plan_burst() const;
  /// Returns the queued payloads, one after the other.
  [[nodiscard]] ByteView get_payloads() const { return ByteView(bytes_).subspan(first_offset_); }
  void pop_payloads(std::size_t count);
  /// Removes the newest payload, and returns its size. The queue must not be empty.
  std::size_t drop_last_payload();
  void list_hot_memory(PrefetchList& list) const {
    constexpr std::size_t kTypicalMessageSize = 64;
    list.add_range(payloads_.data(), sizeof(Payload));
    list.add_range(bytes_.data(), kTypicalMessageSize);
  }

 private:
  struct Payload {
    std::uint16_t size = 0;
    DatagramType type = DatagramType::messages;

    bool operator==(const Payload&) const = default;
  };

  void append_bytes(ByteView bytes);

  std::vector<Payload> payloads_;
  ByteVector bytes_;
  std::uint32_t first_offset_ = 0;
  BurstKind kind_;
  DatagramType type_;
  std::uint16_t max_payload_count_;
};

}  // namespace vuora
