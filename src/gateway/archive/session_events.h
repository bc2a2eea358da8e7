#pragma once

// The table `ledger_events`: each session's start, moves and end, derived from the uploaded records.
//
// An upload adds events without a number, so that uploads share no lock. A reader numbers the pending ones under a
// lock, so a number never appears behind one that has been returned. See journal/session-events.md.

#include "core/ledger/connection_history.h"
#include "gateway/archive/archive_schema.h"

namespace vuora {

VUORA_ENUM(SessionEventType, start, move, end);

struct EventCursor {
  std::uint64_t number = 0;  // 0 precedes all events.
  std::uint64_t token = 0;   // Random, so that a restored archive cannot reuse a cursor for another event.
};

struct SessionEvent {
  EventCursor cursor;
  SessionEventType type = SessionEventType::start;
  WallTime time;
  ConnectionIdentity connection;
  std::string account;
  std::string cause;  // The name of a MoveCause, or for an end that of a CloseReason if it is known.
};

/// Call it within the transaction that writes `contents`.
void write_session_events(SqlConnection& connection, GatewayId uploader_id, const LedgerContents& contents);
/// Ends the epochs that `gateway_id` was running at its last progress, because it has restarted or is retired.
void end_abandoned_epochs(SqlConnection& connection, GatewayId gateway_id);

/// Returns up to `max_count` events that follow `cursor`, or nothing if the archive does not have that cursor.
[[nodiscard]] std::optional<std::vector<SessionEvent>> read_session_events(SqlConnection& connection,
                                                                           EventCursor cursor, std::size_t max_count);

}  // namespace vuora
