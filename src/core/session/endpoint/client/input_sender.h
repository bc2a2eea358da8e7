#pragma once

#include <deque>

#include "core/base/token_bucket.h"
#include "core/session/endpoint/client/client_session.h"
#include "core/session/endpoint/common/end_to_end_messages.h"

namespace vuora {

/// The client's end of the input channel: go-back-N over datagrams, acknowledged by the desktop.
class InputSender {
 public:
  /// Holds kInputTimeout of events from a 1 kHz mouse.
  static constexpr std::size_t kMaxEventCount = 8'192;

  explicit InputSender(ClientObserver& observer);

  /// Returns the event's index, or nothing if the queue is full. Large events leave space for a keystroke.
  std::optional<std::uint64_t> queue_event(ByteView payload, Timestamp now);
  /// Adopts the desktop's stream. Unacknowledged events that were sent on another stream are abandoned.
  void set_stream_id(InputStreamId stream_id, Timestamp now);
  [[nodiscard]] std::optional<InputStreamId> get_stream_id() const { return stream_id_; }
  void handle_acknowledgment(const InputAcknowledgment& acknowledgment, Timestamp now);
  /// Starts again from the oldest unacknowledged event, on a path whose minimum round trip is `round_trip`.
  void restart_transmission(Duration round_trip);
  /// Reports every unacknowledged event as unconfirmed.
  void abandon_events(Timestamp now) { abandon_events_before(get_end_index(), now); }
  [[nodiscard]] bool has_unacknowledged_events() const { return !events_.empty(); }

  /// Returns the next batch to send, if any. Its events are valid until the next call of another method.
  /// If `is_path_lossy`, the newest event is sent again after a few milliseconds.
  [[nodiscard]] std::optional<InputBatch> poll_batch(bool is_path_lossy, Timestamp now);

  [[nodiscard]] Timestamp get_next_timeout() const;
  void handle_timeout(Timestamp now);

 private:
  struct Event {
    ByteVector payload;
    Timestamp queue_time;
    std::size_t start_offset = 0;  // The encoded size of all earlier events.
    Timestamp send_time;           // Of its first transmission.
  };

  [[nodiscard]] std::uint64_t get_end_index() const { return base_index_ + events_.size(); }
  [[nodiscard]] std::size_t compute_encoded_size(std::uint64_t first_index, std::uint64_t end_index) const;
  [[nodiscard]] Timestamp get_expiry_time() const;
  void start_retransmission_timer(Timestamp now);
  void record_acknowledgment_delay(const Event& event, Timestamp now);
  void rewind_to_base();
  void erase_events_before(std::uint64_t index);
  void abandon_events_before(std::uint64_t index, Timestamp now);

  ClientObserver& observer_;
  std::optional<InputStreamId> stream_id_;
  std::deque<Event> events_;
  std::size_t end_offset_ = 0;
  std::uint64_t base_index_ = 0;          // Of events_.front().
  std::uint64_t next_send_index_ = 0;     // Moves back to base_index_ for a retransmission.
  std::uint64_t sent_end_index_ = 0;      // One past the newest event ever sent.
  std::uint64_t repeated_end_index_ = 0;  // An acknowledgment of an earlier event may answer a retransmission.
  bool has_unreported_gap_ = false;       // The desktop has not yet acknowledged past the abandoned events.
  bool is_batch_due_ = false;
  TokenBucket rate_limit_;
  Timestamp batch_time_ = kNever;               // When `rate_limit_` admits the batch that it is delaying.
  Timestamp progress_time_ = Timestamp::min();  // Of the last acknowledgment of new events.
  Duration round_trip_{};
  Duration min_acknowledgment_delay_ = Duration::max();
  Timestamp queue_end_time_ = Timestamp::min();  // Until then, the path counts as having a queue.
  int retransmission_count_ = 0;
  Timestamp retransmission_time_ = kNever;
  Timestamp duplicate_time_ = kNever;
};

}  // namespace vuora
