#include "gateway/archive/sql_archive.h"

#include <fmt/format.h>

#include <algorithm>

#include "core/ledger/error_tracker.h"
#include "gateway/archive/log_losses.h"
#include "gateway/archive/minute_tables.h"
#include "gateway/archive/session_events.h"

namespace vuora {
namespace {

/// An endpoint hands over its state file whenever it next starts. A default one expires after 30 days.
constexpr std::chrono::days kExpiredKeyRetention{400};
constexpr std::size_t kCopyBatchRowCount = 4'096;
/// A batch of a copy ends once its connections span this many minutes, which take about 30 MB.
constexpr std::chrono::minutes kCopyBatchDuration{32'768};

SqlValues encode_connection_row(const LedgerEntry& latest, Minute first_minute) {
  const ConnectionIdentity& identity = latest.get_identity();
  return encode_row(identity.session_id, identity.connection_id, latest.account, identity.gateway_id, first_minute,
                    latest.get_minute(), encode_record_with_account(latest), latest.client);
}

SqlValues encode_progress_row(GatewayId uploader_id, const UploadProgress& progress) {
  return encode_row(uploader_id, progress.end_minute, progress.is_stopped ? 1U : 0U, progress.run_number);
}

std::string format_progress_update(std::string_view end_minute_table) {
  return fmt::format(R"((uploader_id) DO UPDATE SET
                        end_minute = {}.end_minute, is_stopped = excluded.is_stopped, run_number = excluded.run_number)",
                     end_minute_table);
}

/// Throws ArchiveError if the account in `column` fails the checksum in the next one, the connection's gateway record.
std::string_view decode_account(const SqlRow& row, int column) {
  const std::string_view account = view_as_text(row.get_bytes(column));
  verify_record_with_account(row.get_bytes(column + 1), account);
  return account;
}

}  // namespace

SqlArchive::SqlArchive(const std::string& location, const SqlOptions& options)
    : connection_(open_sql_connection(location, options)),
      schema_(read_archive_schema(*connection_, options.is_writer)) {
  if (schema_ < ArchiveSchema::restricted && options.is_writer) {
    create_archive_schema(*connection_);
    schema_ = ArchiveSchema::current;
  }
  if (options.is_writer) create_upload_tables(*connection_);
}

void SqlArchive::execute_sql(std::string_view sql, const SqlValues& parameters, const SqlRowVisitor& visit_row) {
  connection_->execute_statement(std::string(sql), parameters, visit_row);
}

Watermarks SqlArchive::read_watermarks(GatewayId uploader_id) {
  Watermarks watermarks;
  execute_sql("SELECT segment_id, size, start_minute, end_minute FROM ledger_watermarks WHERE uploader_id = ?",
              encode_row(uploader_id), [&](const SqlRow& row) {
                watermarks[SegmentId{Duration{row.get_integer(0)}}] = {static_cast<std::size_t>(row.get_integer(1)),
                                                                       {decode_minute(row, 2), decode_minute(row, 3)}};
              });
  return watermarks;
}

void SqlArchive::write_loss(const LogLoss& loss) { store_log_loss(*connection_, {loss}); }

bool SqlArchive::has_pending_loss(GatewayId uploader_id, SegmentId segment_id) {
  return std::ranges::any_of(read_log_losses(*connection_), [&](const StoredLogLoss& stored) {
    return stored.loss.uploader_id == uploader_id && stored.loss.segment_id == segment_id && !stored.is_discarded;
  });
}

void SqlArchive::write_progress(GatewayId uploader_id, UploadProgress progress) {
  if (is_restricted()) return;
  connection_->begin_write_transaction();
  insert_rows(*connection_, "ledger_progress", {encode_progress_row(uploader_id, progress)},
              format_progress_update(progress.end_minute == Minute{} ? "existing" : "excluded"));
  if (progress.is_stopped) {
    progress.unfinished_digest = compute_unfinished_digest(*connection_, uploader_id, progress.end_minute);
  }
  if (progress.is_stopped || progress.end_minute != Minute{}) write_stop(uploader_id, progress);
  execute_sql("COMMIT");
}

bool SqlArchive::has_progress(GatewayId uploader_id) {
  if (is_restricted()) return false;
  bool has_row = false;
  execute_sql("SELECT uploader_id FROM ledger_progress WHERE uploader_id = ?", encode_row(uploader_id),
              [&](const SqlRow&) { has_row = true; });
  return has_row;
}

void SqlArchive::add_unknown_gateways(const std::set<GatewayId>& gateway_ids) {
  if (is_restricted() || gateway_ids.empty()) return;
  std::set<GatewayId> unknown_ids = gateway_ids;
  execute_sql("SELECT uploader_id FROM ledger_progress", {},
              [&](const SqlRow& row) { unknown_ids.erase(static_cast<GatewayId>(row.get_integer(0))); });
  if (unknown_ids.empty()) return;
  std::vector<SqlValues> rows;
  for (const GatewayId gateway_id : unknown_ids) rows.push_back(encode_progress_row(gateway_id, {}));
  connection_->begin_write_transaction();
  insert_rows(*connection_, "ledger_progress", std::move(rows), "DO NOTHING");
  execute_sql("COMMIT");
}

void SqlArchive::write_receipt(GatewayId uploader_id, std::uint64_t receipt) {
  connection_->begin_write_transaction();
  insert_rows(*connection_, "ledger_receipts", {encode_row(uploader_id, receipt)},
              "(uploader_id) DO UPDATE SET receipt = excluded.receipt");
  execute_sql("COMMIT");
}

void SqlArchive::add_copied_progress(GatewayId uploader_id, const UploadProgress& progress) {
  if (is_restricted()) return;
  connection_->begin_write_transaction();
  const std::string conflict_action = format_progress_update("excluded") + R"(
      WHERE (excluded.run_number, excluded.is_stopped, excluded.end_minute) >
            (existing.run_number, existing.is_stopped, existing.end_minute) RETURNING uploader_id)";
  bool is_written = false;
  insert_rows(*connection_, "ledger_progress", {encode_progress_row(uploader_id, progress)}, conflict_action,
              [&](const SqlRow&) { is_written = true; });
  if (is_written) write_stop(uploader_id, progress);
  execute_sql("COMMIT");
}

void SqlArchive::write_stop(GatewayId uploader_id, const UploadProgress& progress) {
  // An older dump can have expired segments, which must not make up for those that it lacks.
  execute_sql(R"(INSERT INTO ledger_stops
                 SELECT CAST(? AS BIGINT), CAST(? AS BIGINT), COALESCE(SUM(size), 0), COALESCE(MIN(segment_id), 0)
                 FROM ledger_watermarks WHERE uploader_id = ?
                 ON CONFLICT (uploader_id) DO UPDATE SET unfinished_digest = excluded.unfinished_digest,
                   uploaded_size = excluded.uploaded_size, oldest_segment_id = excluded.oldest_segment_id)",
              encode_row(uploader_id, progress.unfinished_digest, uploader_id));
}

std::map<GatewayId, SegmentRange> SqlArchive::read_segment_ranges() {
  std::map<GatewayId, SegmentRange> ranges;
  execute_sql("SELECT uploader_id, MIN(segment_id), MAX(segment_id) FROM ledger_watermarks GROUP BY uploader_id", {},
              [&](const SqlRow& row) {
                ranges[static_cast<GatewayId>(row.get_integer(0))] = {SegmentId{Duration{row.get_integer(1)}},
                                                                      SegmentId{Duration{row.get_integer(2)}}};
              });
  return ranges;
}

void SqlArchive::lock_watermarks(GatewayId uploader_id, const WatermarkSizes& required_sizes) {
  for (const auto& [id, size] : required_sizes) {
    if (size == 0) continue;
    bool is_stored = false;
    execute_sql(
        "UPDATE ledger_watermarks SET size = size WHERE uploader_id = ? AND segment_id = ? AND size >= ? RETURNING "
        "size",
        encode_row(uploader_id, static_cast<std::uint64_t>(id.time_since_epoch().count()), size),
        [&](const SqlRow&) { is_stored = true; });
    if (!is_stored) throw ArchiveError(kLostWatermarkMessage);
  }
}

void SqlArchive::write_dependent_batch(GatewayId uploader_id, const std::vector<LedgerEntry>& entries,
                                       const Watermarks& watermarks, const WatermarkSizes& required_sizes) {
  // PostgreSQL refuses two updates of a row in one statement. Key order also keeps gateways from deadlocking.
  LedgerContents contents;
  for (const LedgerEntry& entry : entries) contents[entry.get_key()].add_entry(entry);
  connection_->begin_write_transaction();
  write_contents(uploader_id, std::move(contents));
  lock_watermarks(uploader_id, required_sizes);
  for (const auto& [id, watermark] : watermarks) {
    const auto segment_id = static_cast<std::uint64_t>(id.time_since_epoch().count());
    execute_sql("DELETE FROM ledger_watermarks WHERE uploader_id = ? AND segment_id = ?",
                encode_row(uploader_id, segment_id));
    if (watermark.size == 0) continue;
    execute_sql("INSERT INTO ledger_watermarks VALUES (?, ?, ?, ?, ?)",
                encode_row(uploader_id, segment_id, watermark.size, watermark.minutes.start, watermark.minutes.end));
  }
  execute_sql("COMMIT");
}

std::map<ConnectionKey, MinuteRange> SqlArchive::write_connections(const LedgerContents& contents) {
  std::vector<SqlValues> rows;
  for (const auto& [key, history] : contents) {
    rows.push_back(
        encode_connection_row(history.get_latest_entry(WallTime::min()), history.get_entries().begin()->first));
  }
  const SqlDialect& dialect = connection_->get_dialect();
  // Without its trailer, so that an equal record under another account changes nothing.
  const std::string has_better_record = fmt::format(
      R"(substr(excluded.gateway_record, 1, {}(length(excluded.gateway_record) - {}, 0)) > existing.gateway_record
         AND (length(excluded.account) = 0) = (length(existing.account) = 0))",
      dialect.greatest, kRecordTrailerSize);
  const std::string conflict_action = fmt::format(
      R"((session_id, connection_id) DO UPDATE SET
         account = CASE WHEN {0} THEN excluded.account ELSE existing.account END,
         gateway_id = CASE WHEN {0} THEN excluded.gateway_id ELSE existing.gateway_id END,
         gateway_record = CASE WHEN {0} THEN excluded.gateway_record ELSE existing.gateway_record END,
         first_minute = {1}(existing.first_minute, excluded.first_minute),
         last_minute = {2}(existing.last_minute, excluded.last_minute),
         client_record = {2}(existing.client_record, excluded.client_record)
         RETURNING last_minute, gateway_record, client_record, account, session_id, connection_id, first_minute)",
      has_better_record, dialect.least, dialect.greatest);
  // If only one copy names an account, the other's record may get it, and then needs a new checksum.
  std::vector<SqlValues> merged_rows;
  std::map<ConnectionKey, MinuteRange> bounds;
  insert_rows(*connection_, "ledger_connections", std::move(rows), conflict_action, [&](const SqlRow& row) {
    const std::string_view account = view_as_text(row.get_bytes(3));
    const ConnectionKey key = decode_connection_key(row, 4);
    bounds[key] = {decode_minute(row, 6), decode_minute(row, 0) + 1min};
    LedgerEntry entry = contents.at(key).get_latest_entry(WallTime::min());
    if (entry.account.empty() == account.empty()) return;
    // A damaged row must not block the upload. It stays, and fails each query that reads it.
    if (ErrorTracker<ArchiveError>().run_attempt([&] { merge_entry(entry, decode_entry(row, account)); })) {
      merged_rows.push_back(encode_connection_row(entry, entry.get_minute()));
    }
  });
  insert_rows(*connection_, "ledger_connections", std::move(merged_rows), R"((session_id, connection_id) DO UPDATE SET
      account = excluded.account, gateway_id = excluded.gateway_id, gateway_record = excluded.gateway_record)");
  return bounds;
}

void SqlArchive::write_contents(std::optional<GatewayId> uploader_id, LedgerContents contents) {
  if (contents.empty()) return;
  std::map<ConnectionKey, MinuteRange> bounds = write_connections(contents);
  if (uploader_id) write_session_events(*connection_, *uploader_id, contents);
  // A query of a connection's earlier minutes must find it, also if they are all lost.
  LedgerContents extended_contents;
  for (auto& [key, history] : contents) {
    if (bounds.at(key).start == history.get_entries().begin()->first && history.add_start_entry())
      extended_contents[key] = history;
  }
  for (const auto& [key, range] : write_connections(extended_contents)) bounds[key] = range;
  MinuteTables(*connection_).write_entries(contents, bounds);

  std::vector<SqlValues> upload_rows;
  std::vector<SqlValues> account_rows;
  for (const auto& [key, history] : contents) {
    std::optional<Minute> day;
    const std::string account = history.get_latest_entry().account;
    for (const auto& [minute, entry] : history.get_entries()) {
      if (std::exchange(day, floor_to_day(minute)) == floor_to_day(minute)) continue;
      if (uploader_id) upload_rows.push_back(encode_row(*uploader_id, floor_to_day(minute), key.first, key.second));
      account_rows.push_back(encode_row(account, floor_to_day(minute), key.first, key.second));
    }
  }
  insert_rows(*connection_, "ledger_uploads", std::move(upload_rows), "DO NOTHING");
  if (!is_restricted()) insert_rows(*connection_, "ledger_accounts", std::move(account_rows), "DO NOTHING");
}

std::vector<LedgerEntry> SqlArchive::read_uploaded_entries(GatewayId uploader_id, MinuteRange minutes) {
  std::vector<LedgerEntry> entries;
  if (minutes.start >= minutes.end) return entries;
  MinutesByConnection connections;
  execute_sql(R"(SELECT session_id, connection_id, account, gateway_record
                 FROM (SELECT DISTINCT session_id, connection_id FROM ledger_uploads
                       WHERE uploader_id = ? AND day_start_minute >= ? AND day_start_minute < ?) AS u
                 JOIN ledger_connections USING (session_id, connection_id) WHERE first_minute < ? AND last_minute >= ?)",
              encode_row(uploader_id, floor_to_day(minutes.start), minutes.end, minutes.end, minutes.start),
              [&](const SqlRow& row) { connections[decode_connection_key(row, 0)].account = decode_account(row, 2); });
  MinuteTables(*connection_).read_range(list_keys(connections), minutes, connections);
  for (const auto& [key, stored] : connections) {
    if (stored.damaged_row_count > 0) throw ArchiveError(kDamagedRecordMessage);
    for (const auto& [minute, entry] : stored.history.get_entries()) {
      if (minutes.contains(minute)) entries.push_back(entry);
    }
  }
  return entries;
}

std::vector<ConnectionKey> SqlArchive::find_ended_connections(Minute end) {
  std::vector<ConnectionKey> keys;
  std::size_t row_count = 0;
  for (std::size_t offset = 0; offset == row_count && keys.empty(); offset += kMaxRowsPerStatement) {
    execute_sql(R"(SELECT last_minute, gateway_record, client_record, session_id, connection_id, account
                   FROM ledger_connections WHERE last_minute < ? ORDER BY last_minute DESC LIMIT ? OFFSET ?)",
                encode_row(end, kMaxRowsPerStatement, offset), [&](const SqlRow& row) {
                  ++row_count;
                  // The gateway of a `live` record may only be cut off from the archive.
                  const std::optional<GatewayCopy> copy = decode_entry(row, view_as_text(row.get_bytes(5))).gateway;
                  if (!copy || copy->origin != RecordOrigin::live)
                    keys.emplace_back(row.get_integer(3), row.get_integer(4));
                });
  }
  return keys;
}

bool SqlArchive::delete_connections(GatewayId uploader_id, Minute end,
                                    const std::function<void(std::span<const ConnectionKey>)>& visit_keys) {
  std::vector<ConnectionKey> keys = find_ended_connections(end);
  std::ranges::sort(keys);
  if (visit_keys) visit_keys(keys);
  connection_->begin_write_transaction();
  for (const auto& [session_id, connection_id] : keys) {
    for (const char* table : {"ledger_connections", "ledger_minutes", "ledger_blocks", "ledger_events"}) {
      execute_sql(fmt::format("DELETE FROM {} WHERE session_id = ? AND connection_id = ?", table),
                  encode_row(session_id, connection_id));
    }
  }
  insert_expired_keys(keys, end);
  execute_sql(R"(DELETE FROM ledger_uploads AS u WHERE uploader_id = ? AND day_start_minute < ? AND NOT EXISTS (
                   SELECT 1 FROM ledger_connections WHERE session_id = u.session_id AND connection_id = u.connection_id))",
              encode_row(uploader_id, end));
  if (keys.empty() && !is_restricted()) {
    execute_sql(R"(DELETE FROM ledger_accounts AS a WHERE day_start_minute < ? AND NOT EXISTS (
                     SELECT 1 FROM ledger_connections WHERE session_id = a.session_id AND connection_id = a.connection_id))",
                encode_row(end));
  }
  execute_sql("COMMIT");
  return !keys.empty();
}

void SqlArchive::insert_expired_keys(std::span<const ConnectionKey> keys, Minute end) {
  if (is_restricted()) return;
  std::vector<SqlValues> rows;
  for (const auto& [session_id, connection_id] : keys) rows.push_back(encode_row(session_id, connection_id, end));
  insert_rows(*connection_, "ledger_expired", std::move(rows), "DO NOTHING");
  execute_sql("DELETE FROM ledger_expired WHERE expiry_minute < ?", encode_row(end - kExpiredKeyRetention));
}

void SqlArchive::write_expired_keys(std::span<const ConnectionKey> keys, Minute end) {
  connection_->begin_write_transaction();
  insert_expired_keys(keys, end);
  execute_sql("COMMIT");
}

bool SqlArchive::copy_expired_keys(SqlArchive& source, std::optional<ConnectionKey>& last_key) {
  if (source.schema_ != ArchiveSchema::current) return false;
  std::vector<SqlValues> rows;
  ConnectionKey key;
  source.execute_sql(fmt::format(R"(SELECT session_id, connection_id, expiry_minute FROM ledger_expired
                                    WHERE {} ORDER BY session_id, connection_id LIMIT {})",
                                 last_key ? "(session_id, connection_id) > (?, ?)" : "TRUE", kCopyBatchRowCount),
                     last_key ? encode_row(last_key->first, last_key->second) : SqlValues{}, [&](const SqlRow& row) {
                       key = {row.get_integer(0), row.get_integer(1)};
                       rows.push_back(encode_row(key.first, key.second, decode_minute(row, 2)));
                     });
  if (rows.empty()) return false;
  connection_->begin_write_transaction();
  insert_rows(*connection_, "ledger_expired", std::move(rows), "DO NOTHING");
  execute_sql("COMMIT");
  last_key = key;
  return true;
}

bool SqlArchive::has_expired_keys(SqlArchive& source) {
  return std::ranges::all_of(
      std::array{"expiry_minute DESC", "session_id DESC, connection_id DESC"}, [&](const char* order) {
        SqlValues key;
        source.execute_sql(
            fmt::format("SELECT session_id, connection_id FROM ledger_expired ORDER BY {} LIMIT 1", order), {},
            [&](const SqlRow& row) { key = {row.get_integer(0), row.get_integer(1)}; });
        if (key.empty()) return true;
        bool has_key = false;
        execute_sql("SELECT 1 FROM ledger_expired WHERE session_id = ? AND connection_id = ?", key,
                    [&](const SqlRow&) { has_key = true; });
        return has_key;
      });
}

CopiedBatch SqlArchive::read_connections(std::optional<ConnectionKey> last_key) {
  CopiedBatch batch;
  SqlValues key_values = last_key ? encode_row(last_key->first, last_key->second) : SqlValues{};
  std::string condition = last_key ? "(session_id, connection_id) > (?, ?)" : "TRUE";
  MinutesByConnection connections;
  execute_sql(connection_->get_dialect().begin_snapshot);  // An upload meanwhile would look like damage.
  std::chrono::minutes duration{};
  const auto add_connection = [&](const SqlRow& row) {
    if (duration >= kCopyBatchDuration) return;
    StoredMinutes& stored = connections[batch.last_key.emplace(decode_connection_key(row, 0))];
    stored.bounds = {decode_minute(row, 4), decode_minute(row, 5) + 1min};
    duration += std::clamp(stored.bounds.end - stored.bounds.start, 1min, kCopyBatchDuration);
    if (!ErrorTracker<ArchiveError>().run_attempt([&] { stored.account = decode_account(row, 2); }))
      ++stored.damaged_row_count;
  };
  execute_sql(fmt::format(R"(SELECT session_id, connection_id, account, gateway_record, first_minute, last_minute
                             FROM ledger_connections WHERE {} ORDER BY session_id, connection_id LIMIT 512)",
                          condition),
              key_values, add_connection);
  // A range of keys also has the minutes whose connection's row is lost.
  if (batch.last_key) {
    condition += " AND (session_id, connection_id) <= (?, ?)";
    std::ranges::move(encode_row(batch.last_key->first, batch.last_key->second), std::back_inserter(key_values));
  }
  MinuteTables(*connection_)
      .read_all_rows(
          [&](std::string_view columns, std::string_view table, const SqlRowVisitor& visit_row) {
            execute_sql(fmt::format("SELECT {} FROM {} WHERE {}", columns, table, condition), key_values, visit_row);
          },
          connections);
  execute_sql("COMMIT");
  for (auto& [key, stored] : connections) {
    const std::map<Minute, LedgerEntry>& entries = stored.history.get_entries();
    const bool has_bounds =
        !entries.empty() && stored.bounds == MinuteRange{entries.begin()->first, entries.rbegin()->first + 1min};
    batch.damaged_row_count += stored.damaged_row_count > 0 || has_bounds ? stored.damaged_row_count : 1;
    if (!entries.empty()) batch.contents[key] = std::move(stored.history);
  }
  return batch;
}

void SqlArchive::write_copied_connections(LedgerContents contents) {
  connection_->begin_write_transaction();
  write_contents(std::nullopt, std::move(contents));
  execute_sql("COMMIT");
}

void SqlArchive::copy_uploads(SqlArchive& source) {
  std::vector<SqlValues> rows;
  const auto write_rows = [&] {
    connection_->begin_write_transaction();
    insert_rows(*connection_, "ledger_uploads", std::exchange(rows, {}), "DO NOTHING");
    execute_sql("COMMIT");
  };
  source.execute_sql(
      "SELECT uploader_id, day_start_minute, session_id, connection_id FROM ledger_uploads ORDER BY 1, 2, 3, 4", {},
      [&](const SqlRow& row) {
        rows.push_back({row.get_integer(0), row.get_integer(1), row.get_integer(2), row.get_integer(3)});
        if (rows.size() == kCopyBatchRowCount) write_rows();
      });
  write_rows();
}

HistoryMarkers SqlArchive::read_markers() {
  HistoryMarkers markers;
  if (schema_ != ArchiveSchema::current) return markers;
  execute_sql("SELECT marker_id, minute FROM ledger_markers", {}, [&](const SqlRow& row) {
    markers[static_cast<std::uint64_t>(row.get_integer(0))] = decode_minute(row, 1);
  });
  return markers;
}

void SqlArchive::write_markers(const HistoryMarkers& markers) {
  if (is_restricted()) return;
  std::vector<SqlValues> rows;
  for (const auto& [marker_id, minute] : markers) rows.push_back(encode_row(marker_id, minute));
  connection_->begin_write_transaction();
  insert_rows(*connection_, "ledger_markers", std::move(rows),
              fmt::format("(marker_id) DO UPDATE SET minute = {}(existing.minute, excluded.minute)",
                          connection_->get_dialect().greatest));
  execute_sql("COMMIT");
}

}  // namespace vuora
