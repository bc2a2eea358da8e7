#include "gateway/archive/session_events.h"

#include <fmt/core.h>

#include "platform/io/random.h"

namespace vuora {
namespace {

/// An epoch that ends without closing its session is an `end` only if no other has followed it by then.
constexpr std::chrono::milliseconds kSuccessorTimeout = 30s;
/// An event's time is accurate to its minute, by the clock of its gateway.
constexpr std::chrono::milliseconds kMaxEventTimeError = 2min;
constexpr std::size_t kNumberingBatchSize = 4'096;

std::chrono::milliseconds read_database_time(SqlConnection& connection) {
  std::chrono::milliseconds time{};
  connection.execute_statement(fmt::format("SELECT {}", connection.get_dialect().current_time_ms), {},
                               [&](const SqlRow& row) { time = std::chrono::milliseconds{row.get_integer(0)}; });
  return time;
}

/// An open copy from elsewhere proves no end: a mirror logs one while it is only cut off from the gateway, and an
/// endpoint hands one over whenever an echo is overdue.
bool has_ended_epoch(const GatewayCopy& copy, GatewayId uploader_id) {
  if (copy.origin == RecordOrigin::interrupted && uploader_id == copy.record.identity.gateway_id) return true;
  return copy.record.is_closed || copy.origin == RecordOrigin::final;
}

/// The start or the move with which a connection became the primary.
struct Move {
  Epoch epoch = 0;
  Minute minute;
  MoveCause cause{};
  bool is_return = false;
};

Epoch get_last_move_epoch(const GatewayRecord& record) {
  return record.identity.epoch - record.activations.value.last_move_offset;
}

/// `latest` is the best record of `history`.
std::vector<Move> list_moves(const ConnectionHistory& history, const GatewayRecord& latest) {
  std::vector<Move> moves{{latest.identity.epoch - latest.activations.value.first_move_offset,
                           history.estimate_activation_minute(), latest.activation_cause}};
  for (const auto& [minute, entry] : history.get_entries()) {
    if (!entry.gateway || entry.gateway->record.activations.value.is_reroute_only) continue;
    const GatewayRecord& record = entry.gateway->record;
    if (const Epoch epoch = get_last_move_epoch(record); epoch > moves.back().epoch)
      moves.push_back({epoch, minute, record.activations.value.return_cause, true});
  }
  return moves;
}

/// Gives a number to a batch of the events that are ready, or -1 to an end that another epoch has followed.
/// Epochs with another start between them belong to different uses of a session id. A session's only start is no such
/// one, although a late upload can give it a later time than a move of its minute.
void number_ready_events(SqlConnection& connection) {
  const std::string ready_rows =
      fmt::format("ledger_events AS e WHERE number = 0 AND ready_ms <= {}", read_database_time(connection).count());
  bool has_ready_event = false;
  connection.execute_statement(fmt::format("SELECT is_end FROM {} ORDER BY ready_ms LIMIT 1", ready_rows), {},
                               [&](const SqlRow&) { has_ready_event = true; });
  if (!has_ready_event) return;
  connection.begin_write_transaction();
  connection.execute_statement(std::string(connection.get_dialect().lock_schema), {}, {});
  // It skips the rows that an upload has locked, and so cannot deadlock with one. An end waits for the skipped
  // activations of its connection.
  connection.execute_statement(
      fmt::format(R"(UPDATE ledger_events AS e SET token = ?, number = CASE WHEN n.is_followed THEN -1 ELSE n.number END
          FROM (SELECT session_id, connection_id, is_end, return_epoch,
                  (SELECT COALESCE(MAX(number), 0) FROM ledger_events WHERE number > 0)
                    + ROW_NUMBER() OVER (ORDER BY ready_ms, time_ms, session_id, is_end, epoch) AS number,
                  is_end = 1 AND r.cause NOT IN (?, ?) AND EXISTS (SELECT 1 FROM ledger_events AS own JOIN ledger_events AS later USING (session_id)
                    WHERE session_id = r.session_id AND own.connection_id = r.connection_id AND own.is_end = 0
                      AND later.is_end = 0 AND later.epoch > r.epoch AND later.time_ms >= own.time_ms - {}
                      AND NOT EXISTS (SELECT 1 FROM ledger_events AS reuse
                        WHERE reuse.session_id = own.session_id AND reuse.connection_id <> own.connection_id
                          AND reuse.is_end = 0 AND reuse.cause = ?
                          AND (SELECT COUNT(*) FROM ledger_events
                               WHERE session_id = own.session_id AND is_end = 0 AND cause = reuse.cause) > 1
                          AND (reuse.time_ms > own.time_ms AND reuse.time_ms <= later.time_ms
                            OR later.time_ms < own.time_ms AND reuse.time_ms <= own.time_ms
                              AND (reuse.time_ms > later.time_ms OR own.cause = reuse.cause)))) AS is_followed
                FROM (SELECT *, SUM(1 - is_end) OVER (PARTITION BY session_id, connection_id) AS activation_count
                      FROM (SELECT * FROM {} ORDER BY ready_ms, time_ms, session_id, is_end, epoch LIMIT {} {}) AS b) AS r
                WHERE is_end = 0 OR activation_count = (SELECT COUNT(*) FROM ledger_events AS a
                  WHERE a.session_id = r.session_id AND a.connection_id = r.connection_id AND a.is_end = 0
                    AND a.number = 0)) AS n
          WHERE e.session_id = n.session_id AND e.connection_id = n.connection_id AND e.is_end = n.is_end
            AND e.return_epoch = n.return_epoch)",
                  kMaxEventTimeError.count(), ready_rows, kNumberingBatchSize, connection.get_dialect().skip_locked),
      encode_row(generate_random<std::uint64_t>(), get_enum_name(CloseReason::session_ended),
                 get_enum_name(CloseReason::session_revoked), get_enum_name(MoveCause::session_start)),
      {});
  connection.execute_statement("COMMIT", {}, {});
}

}  // namespace

void write_session_events(SqlConnection& connection, GatewayId uploader_id, const LedgerContents& contents) {
  if (contents.empty()) return;
  const std::chrono::milliseconds now = read_database_time(connection);
  std::vector<SqlValues> activation_rows;
  std::vector<SqlValues> untrusted_activation_rows;
  std::vector<SqlValues> end_rows;
  for (const auto& [key, history] : contents) {
    const LedgerEntry latest = history.get_latest_entry(WallTime::min());
    if (!latest.gateway || latest.get_identity().epoch == 0 || latest.gateway->record.activations.value.is_observer)
      continue;
    const GatewayRecord& record = latest.gateway->record;
    if (record.activations.value.is_reroute_only) continue;
    const auto encode_event = [&](bool is_end, Move move, std::string_view cause, std::chrono::milliseconds delay) {
      const std::chrono::milliseconds start = move.minute.time_since_epoch();
      return encode_row(record.identity.session_id, record.identity.connection_id, is_end ? 1U : 0U, 0U, 0U,
                        (now + delay).count(), std::clamp(now, start, start + 1min - 1ms).count(),
                        record.identity.gateway_id, move.epoch, latest.account, cause, move.is_return ? move.epoch : 0);
    };
    auto& rows = latest.gateway->origin == RecordOrigin::handover ? untrusted_activation_rows : activation_rows;
    for (const Move& move : list_moves(history, record))
      rows.push_back(encode_event(false, move, get_enum_name(move.cause), {}));
    if (!has_ended_epoch(*latest.gateway, uploader_id)) continue;
    const std::optional<CloseReason> reason = record.close_reason.value;
    // A client that closes may be replaced by another, while the desktop runs on.
    const bool is_final = reason == CloseReason::session_ended || reason == CloseReason::session_revoked;
    end_rows.push_back(encode_event(true, {get_last_move_epoch(record), latest.get_minute()},
                                    reason ? get_enum_name(*reason) : std::string_view(),
                                    is_final ? 0ms : kSuccessorTimeout));
  }
  // An empty or restored archive gets the newest entries first.
  insert_rows(connection, "ledger_events", std::move(activation_rows),
              R"((session_id, connection_id, is_end, return_epoch) DO UPDATE SET time_ms = excluded.time_ms
                 WHERE excluded.time_ms < existing.time_ms)");
  insert_rows(connection, "ledger_events", std::move(untrusted_activation_rows), "DO NOTHING");
  insert_rows(
      connection, "ledger_events", std::move(end_rows),
      R"((session_id, connection_id, is_end, return_epoch) DO UPDATE SET ready_ms = excluded.ready_ms, cause = excluded.cause
                 WHERE existing.number = 0 AND length(existing.cause) = 0 AND length(excluded.cause) > 0)");
}

void end_abandoned_epochs(SqlConnection& connection, GatewayId gateway_id) {
  const std::chrono::milliseconds now = read_database_time(connection);
  connection.begin_write_transaction();
  connection.execute_statement(
      R"(INSERT INTO ledger_events
         SELECT session_id, connection_id, 1, 0, 0, CAST(? AS BIGINT), CAST(? AS BIGINT), e.gateway_id, epoch, e.account, ?, 0
         FROM ledger_connections AS c JOIN ledger_events AS e USING (session_id, connection_id)
         WHERE c.gateway_id = ? AND is_end = 0
           AND last_minute >= COALESCE((SELECT end_minute FROM ledger_progress WHERE uploader_id = ?), 0) - 1
         ORDER BY session_id, connection_id, epoch DESC ON CONFLICT DO NOTHING)",
      encode_row((now + kSuccessorTimeout).count(), now.count(), std::string_view(), gateway_id, gateway_id), {});
  connection.execute_statement("COMMIT", {}, {});
}

std::optional<std::vector<SessionEvent>> read_session_events(SqlConnection& connection, EventCursor cursor,
                                                             std::size_t max_count) {
  number_ready_events(connection);
  std::vector<SessionEvent> events;
  const auto add_event = [&](const SqlRow& row) {
    const auto read_number = [&](int column) { return static_cast<std::uint64_t>(row.get_integer(column)); };
    const std::string cause(view_as_text(row.get_bytes(9)));
    const SessionEventType activation_type =
        cause == get_enum_name(MoveCause::session_start) ? SessionEventType::start : SessionEventType::move;
    events.push_back(
        {{read_number(0), read_number(1)},
         read_number(2) != 0 ? SessionEventType::end : activation_type,
         WallTime{std::chrono::milliseconds{row.get_integer(3)}},
         {read_number(4), read_number(5), static_cast<GatewayId>(read_number(6)), static_cast<Epoch>(read_number(7))},
         std::string(view_as_text(row.get_bytes(8))),
         cause});
  };
  // The first row is the cursor's own event.
  connection.execute_statement(
      R"(SELECT number, token, is_end, time_ms, connection_id, session_id, gateway_id, epoch, account, cause
         FROM ledger_events WHERE number > 0 AND number >= ? ORDER BY number LIMIT ?)",
      encode_row(cursor.number, max_count + (cursor.number > 0 ? 1 : 0)), add_event);
  if (cursor.number == 0) return events;
  if (events.empty() || events.front().cursor.number != cursor.number || events.front().cursor.token != cursor.token)
    return std::nullopt;
  events.erase(events.begin());
  return events;
}

}  // namespace vuora
