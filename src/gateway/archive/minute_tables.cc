#include "gateway/archive/minute_tables.h"

#include <fmt/format.h>

#include "core/ledger/archive.h"
#include "core/ledger/error_tracker.h"

namespace vuora {
namespace {

void add_minute_rows(const RowSelector& select_rows, MinutesByConnection& connections) {
  select_rows("minute, gateway_record, client_record, session_id, connection_id", "ledger_minutes",
              [&](const SqlRow& row) {
                StoredMinutes& stored = connections[decode_connection_key(row, 3)];
                stored.has_minute_rows = true;
                if (stored.history.get_entries().contains(decode_minute(row, 0)) ||
                    !ErrorTracker<ArchiveError>().run_attempt(
                        [&] { stored.history.add_entry(decode_entry(row, stored.account)); }))
                  ++stored.damaged_row_count;
              });
}

void add_blocks(const RowSelector& select_rows, MinutesByConnection& connections,
                std::optional<MinuteRange> summed_minutes = {}) {
  select_rows("session_id, connection_id, start_minute, first_minute, last_minute, has_correction, content",
              "ledger_blocks", [&](const SqlRow& row) {
                const ConnectionKey key = decode_connection_key(row, 0);
                StoredMinutes& stored = connections[key];
                const auto position = stored.blocks.try_emplace(decode_minute(row, 2)).first;
                const ByteView content = row.get_bytes(6);
                auto entries = decode_block(key, position->first, content, summed_minutes);
                if (!entries) {
                  ++stored.damaged_row_count;
                  return;
                }
                position->second = {decode_minute(row, 3), decode_minute(row, 4), row.get_integer(5) != 0,
                                    ByteVector(content.begin(), content.end())};
                for (LedgerEntry& entry : *entries) {
                  entry.account = stored.account;
                  stored.history.add_entry(entry);
                }
              });
}

/// Appends the blocks from `start` on that `added` changes. A damaged block stays, and fails each query that reads it.
/// Returns false if `stored` lacks blocks that depend on the changed ones, and then appends nothing.
bool append_changed_blocks(StoredMinutes& stored, const ConnectionHistory& added, Minute start, bool has_later_blocks,
                           std::vector<SqlValues>& rows) {
  stored.history.add_history(added);
  std::vector<MinuteBlock> blocks = encode_blocks(stored.history);
  if (has_later_blocks && blocks.back().content != stored.blocks.rbegin()->second.content) return false;
  for (MinuteBlock& block : blocks) {
    const auto old = stored.blocks.find(block.get_start());
    if (block.get_start() < start) continue;
    if (old != stored.blocks.end() && (old->second.content.empty() || old->second == block)) continue;
    rows.push_back(encode_row(added.get_key().first, added.get_key().second, block.get_start(), block.first_minute,
                              block.last_minute, block.has_correction ? 1U : 0U, block.content));
  }
  return true;
}

}  // namespace

std::string match_blocks(Minute first_start, Minute last_start) {
  return fmt::format("start_minute BETWEEN {} AND {}", first_start.time_since_epoch().count(),
                     last_start.time_since_epoch().count());
}

MinuteTables::MinuteTables(SqlConnection& connection)
    : connection_(connection), has_block_table_(has_table(connection, "ledger_blocks")) {
  connection.execute_statement("SELECT session_id FROM ledger_minutes ORDER BY session_id LIMIT 1", {},
                               [this](const SqlRow&) { has_minute_rows_ = true; });
}

void MinuteTables::read_all_rows(const RowSelector& select_rows, MinutesByConnection& connections) {
  // In this order, a conversion meanwhile hides no entry.
  if (has_minute_rows_) add_minute_rows(select_rows, connections);
  if (has_block_table_) add_blocks(select_rows, connections);
}

void MinuteTables::read_range(std::span<const ConnectionKey> keys, MinuteRange minutes,
                              MinutesByConnection& connections) {
  const std::string condition = fmt::format("minute >= {} AND minute < {}", minutes.start.time_since_epoch().count(),
                                            minutes.end.time_since_epoch().count());
  if (has_minute_rows_) add_minute_rows(select_by_keys(connection_, keys, condition), connections);
  read_blocks(keys, match_blocks(floor_to_block(minutes.start), minutes.end), connections);
}

void MinuteTables::read_blocks(std::span<const ConnectionKey> keys, const std::string& condition,
                               MinutesByConnection& connections, std::optional<MinuteRange> summed_minutes) {
  if (has_block_table_) add_blocks(select_by_keys(connection_, keys, condition), connections, summed_minutes);
}

std::set<ConnectionKey> MinuteTables::find_unconverted_keys(std::span<const ConnectionKey> keys) {
  std::set<ConnectionKey> found_keys;
  if (!has_minute_rows_) return found_keys;
  select_by_keys(connection_, keys, R"((SELECT MIN(minute) FROM ledger_minutes
                                        WHERE session_id = c.session_id AND connection_id = c.connection_id) IS NOT NULL)")(
      "session_id, connection_id", "ledger_connections AS c",
      [&](const SqlRow& row) { found_keys.insert(decode_connection_key(row, 0)); });
  return found_keys;
}

void MinuteTables::verify_bounds(std::span<const ConnectionKey> keys) {
  std::string columns = "first_minute, last_minute";
  int column_count = 2;
  const auto add_bounds = [&](std::string_view table, const char* first, const char* last, const char* order) {
    constexpr const char* kRows = "WHERE session_id = c.session_id AND connection_id = c.connection_id ORDER BY";
    columns += fmt::format(R"(, COALESCE((SELECT {1} FROM {0} {4} {3} LIMIT 1), {5})
                              , COALESCE((SELECT {2} FROM {0} {4} {3} DESC LIMIT 1), -1))",
                           table, first, last, order, kRows, INT64_MAX);
    column_count += 2;
  };
  if (has_minute_rows_) add_bounds("ledger_minutes", "minute", "minute", "minute");
  if (has_block_table_) add_bounds("ledger_blocks", "first_minute", "last_minute", "start_minute");
  select_by_keys(connection_, keys)(columns, "ledger_connections AS c", [&](const SqlRow& row) {
    std::pair<std::int64_t, std::int64_t> bounds{INT64_MAX, -1};
    for (int column = 2; column < column_count; column += 2)
      bounds = {std::min(bounds.first, row.get_integer(column)), std::max(bounds.second, row.get_integer(column + 1))};
    if (bounds != std::pair(row.get_integer(0), row.get_integer(1)))
      throw ArchiveError("archive: a record's minute is damaged");
  });
}

void MinuteTables::write_entries(const LedgerContents& contents, const std::map<ConnectionKey, MinuteRange>& bounds) {
  const std::set<ConnectionKey> unconverted_keys = find_unconverted_keys(list_keys(contents));
  std::vector<ConnectionKey> whole_keys(unconverted_keys.begin(), unconverted_keys.end());
  // Most connections need only the blocks of their new entries, and the one before and after those.
  std::map<std::pair<Minute, Minute>, std::vector<ConnectionKey>> keys_by_window;
  for (const auto& [key, history] : contents) {
    if (unconverted_keys.contains(key)) continue;
    keys_by_window[{floor_to_block(history.get_entries().begin()->first) - kBlockDuration,
                    floor_to_block(history.get_entries().rbegin()->first) + kBlockDuration}]
        .push_back(key);
  }
  std::vector<SqlValues> rows;
  for (const auto& [window, keys] : keys_by_window) {
    const auto [before, after] = window;
    MinutesByConnection connections;
    read_blocks(keys, match_blocks(before, after), connections);
    for (const ConnectionKey& key : keys) {
      StoredMinutes stored = std::exchange(connections[key], {});
      const bool has_later_blocks = bounds.at(key).end > after + kBlockDuration;
      const bool has_neighbors = (bounds.at(key).start >= before + kBlockDuration || stored.blocks.contains(before)) &&
                                 (!has_later_blocks || stored.blocks.contains(after));
      if (!has_neighbors ||
          !append_changed_blocks(stored, contents.at(key), before + kBlockDuration, has_later_blocks, rows))
        whole_keys.push_back(key);
    }
  }
  for (const ConnectionKey& key : whole_keys) {
    MinutesByConnection connections;
    read_all_rows(select_by_keys(connection_, {&key, 1}), connections);
    StoredMinutes& stored = connections[key];
    append_changed_blocks(stored, contents.at(key), Minute::min(), false, rows);
    if (!stored.has_minute_rows || stored.damaged_row_count > 0) continue;
    connection_.execute_statement("DELETE FROM ledger_minutes WHERE session_id = ? AND connection_id = ?",
                                  encode_row(key.first, key.second), {});
  }
  insert_rows(connection_, "ledger_blocks", std::move(rows), R"((session_id, connection_id, start_minute) DO UPDATE SET
      first_minute = excluded.first_minute, last_minute = excluded.last_minute,
      has_correction = excluded.has_correction, content = excluded.content)");
}

}  // namespace vuora
