#include "gateway/archive/archive_reader.h"

#include <fmt/format.h>

#include <algorithm>

namespace vuora {
namespace {

/// A history with every minute of a shift takes about 400 KB.
constexpr std::size_t kMaxFullHistoriesPerStatement = 16;
constexpr const char* kHiddenRowMessage = "archive: a damaged key or index hides a connection from the filter";
constexpr std::string_view kConnectionColumns = "last_minute, gateway_record, client_record, account, first_minute";

LedgerEntry decode_connection(const SqlRow& row) { return decode_entry(row, view_as_text(row.get_bytes(3))); }

struct SqlCondition {
  std::string text = "TRUE";
  SqlValues parameters;

  template <typename Value>
  void add_term(std::string_view term, const Value& value) {
    text.append(" AND ").append(term);
    parameters.push_back(encode_column(value));
  }

  void add_partition(ConnectionPartition partition) {
    if (partition.count > 1) add_term(fmt::format("(connection_id & {}) = ?", partition.count - 1), partition.index);
  }
};

SqlCondition create_connection_condition(const LedgerFilter& filter, ConnectionPartition partition) {
  SqlCondition condition;
  condition.add_partition(partition);
  if (filter.session_id) condition.add_term("session_id = ?", *filter.session_id);
  if (filter.account) condition.add_term("account = ?", *filter.account);
  if (filter.gateway_id) condition.add_term("gateway_id = ?", *filter.gateway_id);
  if (filter.minutes.start != Minute::min()) condition.add_term("last_minute >= ?", filter.minutes.start);
  if (filter.minutes.end != Minute::max()) condition.add_term("first_minute < ?", filter.minutes.end);
  return condition;
}

/// Returns another table than `ledger_connections`, and a condition that selects about the keys of `filter` from it.
/// Returns nothing if the filter hides no row, or that table is unavailable.
std::optional<std::pair<std::string_view, SqlCondition>> select_redundant_table(SqlConnection& connection,
                                                                                const LedgerFilter& filter,
                                                                                ArchiveSchema schema,
                                                                                std::string_view minute_keys) {
  SqlCondition condition;
  if (filter.session_id) {
    condition.add_term("session_id = ?", *filter.session_id);
    return std::pair(minute_keys, condition);
  }
  const auto [start, end] = filter.minutes;
  if (start != Minute::min()) condition.add_term("day_start_minute >= ?", floor_to_day(start));
  if (end != Minute::max()) condition.add_term("day_start_minute < ?", end);
  if (filter.account) {
    bool is_readable = false;
    if (schema == ArchiveSchema::current) {
      connection.execute_statement(std::string(connection.get_dialect().can_read_accounts), {},
                                   [&](const SqlRow& row) { is_readable = row.get_integer(0) != 0; });
    }
    if (!is_readable) return std::nullopt;
    condition.add_term("account = ?", *filter.account);
    return std::pair("ledger_accounts", condition);
  }
  if (filter.gateway_id) condition.add_term("uploader_id = ?", *filter.gateway_id);
  if (condition.parameters.empty()) return std::nullopt;
  return std::pair("ledger_uploads", condition);
}

/// Removes and returns the first `max_count` of `connections`.
MinutesByConnection take_batch(MinutesByConnection& connections, std::size_t max_count) {
  MinutesByConnection batch;
  while (!connections.empty() && batch.size() < max_count) batch.insert(connections.extract(connections.begin()));
  return batch;
}

bool crosses_boundary(const StoredMinutes& stored, Minute boundary) {
  return stored.bounds.start < boundary && boundary < stored.bounds.end;
}

/// Returns whether `stored` has the last entry before `boundary`, and the block that follows that entry's.
bool has_boundary_blocks(const StoredMinutes& stored, Minute boundary) {
  if (!crosses_boundary(stored, boundary)) return true;
  const Minute start = floor_to_block(boundary - 1min);
  const auto block = stored.blocks.find(start);
  return block != stored.blocks.end() && block->second.first_minute < boundary &&
         (stored.bounds.end <= start + kBlockDuration || stored.blocks.contains(start + kBlockDuration));
}

}  // namespace

ArchiveReader::ArchiveReader(const std::string& location, const SqlOptions& options)
    : connection_(open_sql_connection(location, options)), schema_(read_archive_schema(*connection_)) {
  if (schema_ != ArchiveSchema::absent) minutes_.emplace(*connection_);
}

WatermarkSizes ArchiveReader::read_watermark_sizes() {
  WatermarkSizes sizes;
  if (schema_ == ArchiveSchema::absent) return sizes;
  connection_->execute_statement("SELECT segment_id, size FROM ledger_watermarks", {}, [&](const SqlRow& row) {
    sizes[SegmentId{Duration{row.get_integer(0)}}] = static_cast<std::size_t>(row.get_integer(1));
  });
  return sizes;
}

void ArchiveReader::select_matching_rows(std::string_view columns, const LedgerFilter& filter,
                                         ConnectionPartition partition, const SqlRowVisitor& visit_row) {
  const SqlCondition condition = create_connection_condition(filter, partition);
  connection_->execute_statement(
      fmt::format("SELECT {} FROM ledger_connections WHERE {}", columns,
                  fmt::format(fmt::runtime(connection_->get_dialect().match_connections), condition.text)),
      condition.parameters, visit_row);
}

void ArchiveReader::verify_range_bounds(const LedgerFilter& filter, ConnectionPartition partition) {
  const auto [start, end] = filter.minutes;
  if (filter.minutes == MinuteRange{}) return;
  SqlCondition condition = create_connection_condition(filter, partition);
  // The blocks are read at each end of the range that a connection is known to cross.
  condition.text += fmt::format(" AND (first_minute >= {} OR last_minute < {})",
                                (start == Minute::min() ? Minute::max() : start).time_since_epoch().count(),
                                (end == Minute::max() ? Minute{} : end).time_since_epoch().count());
  std::string sql = "SELECT session_id, connection_id FROM ledger_connections WHERE " + condition.text;
  if (!filter.session_id && !filter.account && !filter.gateway_id) {
    // A connection that crosses an end of the range has an upload on the day of the adjacent minute.
    const Minute day_before = floor_to_day(start == Minute::min() ? end : start - 1min);
    sql += " INTERSECT SELECT session_id, connection_id FROM ledger_uploads WHERE day_start_minute IN (?, ?)";
    std::ranges::move(encode_row(day_before, end == Minute::max() ? day_before : floor_to_day(end)),
                      std::back_inserter(condition.parameters));
  }
  std::vector<ConnectionKey> keys;
  connection_->execute_statement(sql, condition.parameters,
                                 [&](const SqlRow& row) { keys.push_back(decode_connection_key(row, 0)); });
  minutes_.value().verify_bounds(keys);
}

void ArchiveReader::verify_filter(const LedgerFilter& filter, ConnectionPartition partition) {
  const std::string_view minute_keys = minutes_.value().get_key_table();
  auto redundant_table = select_redundant_table(*connection_, filter, schema_, minute_keys);
  if (!redundant_table) return;
  redundant_table->second.add_partition(partition);
  const SqlCondition condition = create_connection_condition(filter, partition);
  SqlValues parameters = redundant_table->second.parameters;
  parameters.insert(parameters.end(), condition.parameters.begin(), condition.parameters.end());
  std::vector<ConnectionKey> keys_outside_range;
  const auto verify_row = [&](const SqlRow& row) {
    if (row.get_integer(7) == 0) throw ArchiveError(kHiddenRowMessage);
    const LedgerEntry entry = decode_connection(row);
    if (entry.get_key() != decode_connection_key(row, 5)) throw ArchiveError(kHiddenRowMessage);
    // The filter's column can have an earlier claim of the client.
    if (!filter.matches_connection(entry) || (!entry.gateway && filter.gateway_id)) return;
    if (decode_minute(row, 0) >= filter.minutes.start && decode_minute(row, 4) < filter.minutes.end)
      throw ArchiveError(kHiddenRowMessage);
    keys_outside_range.push_back(entry.get_key());
  };
  // A key that has neither a row nor minutes has expired.
  connection_->execute_statement(
      fmt::format(R"(SELECT COALESCE(last_minute, 0), COALESCE(gateway_record, ''), COALESCE(client_record, ''),
                            COALESCE(account, ''), COALESCE(first_minute, 0), session_id, connection_id,
                            CAST(CASE WHEN account IS NULL THEN 0 ELSE 1 END AS BIGINT)
                     FROM (SELECT session_id, connection_id FROM {} WHERE {}
                           EXCEPT SELECT session_id, connection_id FROM ledger_connections WHERE {}) AS k
                     LEFT JOIN ledger_connections USING (session_id, connection_id)
                     WHERE account IS NOT NULL OR EXISTS (SELECT 1 FROM {}
                       WHERE m.session_id = k.session_id AND m.connection_id = k.connection_id))",
                  redundant_table->first, redundant_table->second.text, condition.text, minute_keys),
      parameters, verify_row);
  minutes_.value().verify_bounds(keys_outside_range);
}

MinutesByConnection ArchiveReader::visit_boundary_blocks(MinutesByConnection connections, const LedgerFilter& filter,
                                                         const HistoryVisitor& visit_history) {
  MinuteTables& tables = minutes_.value();
  MinutesByConnection remaining;
  const std::array boundaries{filter.minutes.start, filter.minutes.end};
  while (!connections.empty()) {
    MinutesByConnection batch =
        take_batch(connections, filter.needs_every_minute ? kMaxFullHistoriesPerStatement : kMaxRowsPerStatement);
    for (const ConnectionKey& key : tables.find_unconverted_keys(list_keys(batch)))
      remaining.insert(batch.extract(key));
    for (const Minute boundary : boundaries) {
      std::vector<ConnectionKey> keys = list_keys(batch);
      std::erase_if(keys, [&](const ConnectionKey& key) { return !crosses_boundary(batch.at(key), boundary); });
      if (keys.empty()) continue;
      const Minute start = floor_to_block(boundary - 1min);
      tables.read_blocks(keys, match_blocks(start, start + kBlockDuration), batch, filter.minutes);
    }
    const std::vector<ConnectionKey> keys = list_keys(batch);
    tables.read_blocks(keys, "has_correction = 1", batch, filter.minutes);
    if (filter.needs_every_minute) {
      tables.verify_bounds(keys);
      tables.read_blocks(keys, match_blocks(floor_to_block(std::max(boundaries[0], Minute{})), boundaries[1]), batch);
    }
    for (auto& [key, stored] : batch) {
      if (stored.damaged_row_count > 0) throw ArchiveError(kDamagedRecordMessage);
      if (has_boundary_blocks(stored, boundaries[0]) && has_boundary_blocks(stored, boundaries[1])) {
        visit_history(stored.merge_latest_entries());
      } else {
        remaining[key] = {stored.account, stored.bounds, std::move(stored.latest_entries)};
      }
    }
  }
  return remaining;
}

void ArchiveReader::visit_all_minutes(MinutesByConnection connections, const HistoryVisitor& visit_history) {
  while (!connections.empty()) {
    MinutesByConnection batch = take_batch(connections, kMaxFullHistoriesPerStatement);
    const std::vector<ConnectionKey> keys = list_keys(batch);
    minutes_.value().verify_bounds(keys);
    minutes_.value().read_all_rows(select_by_keys(*connection_, keys), batch);
    for (auto& [key, stored] : batch) {
      if (stored.damaged_row_count > 0) throw ArchiveError(kDamagedRecordMessage);
      visit_history(stored.merge_latest_entries());
    }
  }
}

std::vector<ConnectionKey> ArchiveReader::find_expired_keys(std::span<const ConnectionKey> keys) {
  std::vector<ConnectionKey> expired_keys;
  if (schema_ != ArchiveSchema::current) return expired_keys;
  select_by_keys(*connection_, keys)("session_id, connection_id", "ledger_expired",
                                     [&](const SqlRow& row) { expired_keys.push_back(decode_connection_key(row, 0)); });
  return expired_keys;
}

void ArchiveReader::visit_histories(const LedgerFilter& filter, ConnectionPartition partition,
                                    LedgerContents other_contents, const HistoryVisitor& visit_history) {
  MinutesByConnection archived_connections;
  MinutesByConnection logged_connections;
  const auto visit_row = [&](const SqlRow& row) {
    const LedgerEntry entry = decode_connection(row);
    const MinuteRange bounds{decode_minute(row, 4), entry.get_minute() + 1min};
    const auto other = other_contents.extract(entry.get_key());
    ConnectionHistory history = other ? std::move(other.mapped()) : ConnectionHistory();
    history.add_entry(entry);
    if (!filter.needs_every_minute && filter.minutes.contains(bounds.start) && history.is_within(filter.minutes))
      return visit_history(history);
    std::string account = history.get_latest_entry().account;
    (other ? logged_connections : archived_connections)[entry.get_key()] = {std::move(account), bounds,
                                                                            std::move(history)};
  };
  if (minutes_) {
    verify_filter(filter, partition);
    verify_range_bounds(filter, partition);
    select_matching_rows(kConnectionColumns, filter, partition, visit_row);
    // These rows do not match by themselves, but may be the baseline of a log's entry that does.
    select_by_keys(*connection_, list_keys(other_contents))(kConnectionColumns, "ledger_connections", visit_row);
    logged_connections.merge(visit_boundary_blocks(std::move(archived_connections), filter, visit_history));
    visit_all_minutes(std::move(logged_connections), visit_history);
  }
  for (auto& [key, history] : other_contents) visit_history(history);
}

}  // namespace vuora
