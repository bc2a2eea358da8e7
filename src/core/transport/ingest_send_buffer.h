#pragma once

#include <boost/container/deque.hpp>
#include <functional>
#include <optional>

#include "core/transport/ingest_format.h"

namespace vuora {

/// An IngestChannel's unacknowledged messages, and the queue of their fragments that wait for a datagram.
class IngestSendBuffer {
 public:
  using RecordSender = std::function<void(std::int64_t sequence, ByteView message, ByteView payload)>;

  struct QueuedFragment {
    IngestFragment fragment;
    int loss_count = 0;
    Duration max_acknowledgment_delay{};
  };

  /// Numbers a message that only the stream will carry, and keeps no copy. The buffer must be empty.
  std::int64_t skip_message() { return first_sequence_++; }
  /// Returns the sequence number of the copy.
  std::int64_t add_message(ByteView message, ByteView payload, bool is_on_stream, Timestamp now);
  /// Queues the message in equal fragments of at most `max_size` bytes.
  void queue_fragments(std::int64_t sequence, std::size_t max_size, Duration max_acknowledgment_delay);
  /// Does so for each message that only the stream carries.
  void queue_stream_messages(std::size_t max_size);
  /// Queues a lost fragment ahead of the others, unless its message has been acknowledged.
  void queue_retransmission(const QueuedFragment& lost);
  [[nodiscard]] std::optional<QueuedFragment> take_fragment();
  [[nodiscard]] ByteView get_bytes(const IngestFragment& fragment) const;

  /// Passes each message that only datagrams carry to `send_record`, and empties the queue of fragments.
  void move_to_stream(const RecordSender& send_record);
  /// Releases the messages below `end_sequence`, which must not exceed get_next_sequence.
  void release_messages(std::int64_t end_sequence);

  [[nodiscard]] std::int64_t get_first_sequence() const { return first_sequence_; }
  [[nodiscard]] std::int64_t get_next_sequence() const { return first_sequence_ + std::ssize(messages_); }
  /// Returns when the oldest message was sent, if only the stream carries it, and otherwise kNever.
  [[nodiscard]] Timestamp get_stream_wait_time() const {
    return messages_.empty() || messages_.front().is_in_datagrams ? kNever : messages_.front().send_time;
  }
  [[nodiscard]] std::size_t get_size() const { return size_; }
  [[nodiscard]] std::size_t get_queued_count() const { return queue_.size(); }

 private:
  struct Message {
    ByteVector bytes;
    std::size_t payload_offset = 0;
    Timestamp send_time;
    bool is_on_stream = false;
    bool is_in_datagrams = false;
  };

  std::int64_t first_sequence_ = 0;
  std::size_t size_ = 0;
  boost::container::deque<Message> messages_;
  boost::container::deque<QueuedFragment> queue_;
};

}  // namespace vuora
