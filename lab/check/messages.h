#pragma once

#include "lab/check/check_context.h"

namespace vuora {

/// Both ends' observations of one message.
struct JoinedMessage {
  MessageChannel channel = MessageChannel::cursor;
  std::int64_t index = 0;
  Duration sent_time = kNoTime;
  Duration received_time = kNoTime;  // For a cursor update that a newer one replaced, when the newer one arrived.
  int received_count = 0;
  int size_kilobits = 0;
  bool is_unconfirmed = false;  // The client reported it to its application as possibly not applied.
};

/// Joins one session's `rows`, and returns its messages by channel and index.
[[nodiscard]] std::vector<JoinedMessage> join_messages(std::vector<MessageRow> rows);

/// Judges that each input event is applied in order and exactly once, or is reported as unconfirmed.
void check_input(const CheckContext& context, const SessionRecords& session, ClauseResults& results);

}  // namespace vuora
