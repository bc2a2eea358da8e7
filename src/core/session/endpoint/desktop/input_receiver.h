#pragma once

#include <map>

#include "core/session/endpoint/common/end_to_end_messages.h"
#include "core/session/endpoint/desktop/desktop_session.h"

namespace vuora {

/// The desktop's end of the input channel. It applies each event once and in order, whichever gateway carried it.
class InputReceiver {
 public:
  InputReceiver(InputStreamId first_stream_id, DesktopObserver& observer)
      : observer_(observer), stream_id_(first_stream_id) {}

  [[nodiscard]] InputStreamId get_stream_id() const { return stream_id_; }

  void handle_batch(const InputBatch& batch, Timestamp now);
  /// Records that the client was in contact at `time`. The stream is reset kInputTimeout after the last contact.
  void record_contact(Timestamp time, Timestamp now);
  /// Releases the held keys and starts a new stream, so that events still in transit are never applied.
  void reset_stream(Timestamp now);

  [[nodiscard]] Timestamp get_next_timeout() const;
  /// Returns the acknowledgment to send, if one is due. Call it at least once a second while the process runs.
  [[nodiscard]] std::optional<InputAcknowledgment> handle_timeout(Timestamp now);

 private:
  static constexpr std::size_t kMaxReorderedEventCount = 1'024;

  void expire_stream(Timestamp now);

  DesktopObserver& observer_;
  InputStreamId stream_id_;
  std::optional<std::uint64_t> next_index_;
  std::map<std::uint64_t, ByteVector> reordered_events_;  // Received before `next_index_`.
  std::optional<Timestamp> contact_time_;
  std::optional<Timestamp> activity_time_;  // Of the desktop's own process.
  bool has_expired_ = false;                // The next contact is answered with the new stream's id.
  Timestamp acknowledgment_time_ = kNever;
  Timestamp earliest_acknowledgment_time_ = Timestamp::min();
};

}  // namespace vuora
