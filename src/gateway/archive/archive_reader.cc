#include "gateway/archive/archive_reader.h"

#include <fmt/format.h>

#include <algorithm>

#include "gateway/archive/gateway_retirement.h"
#include "gateway/archive/upload_progress.h"

namespace vuora {
namespace {

/// A history with every minute of a shift takes about 400 KB.
constexpr std::size_t kMaxFullHistoriesPerStatement = 16;
constexpr std::chrono::minutes kMaxProgressClockLead{2};
constexpr const char* kDamagedMinuteMessage = "archive: a record's minute is damaged";
constexpr const char* kHiddenRowMessage = "archive: a damaged key or index hides a connection from the filter";
constexpr std::string_view kConnectionColumns = "last_minute, gateway_record, client_record, account, first_minute";

ConnectionKey decode_connection_key(const SqlRow& row, int column) {
  return {row.get_integer(column), row.get_integer(column + 1)};
}

LedgerEntry decode_connection(const SqlRow& row) { return decode_entry(row, view_as_text(row.get_bytes(3))); }

struct SqlCondition {
  std::string text = "TRUE";
  SqlValues parameters;

  template <typename Value>
  void add_term(std::string_view term, const Value& value) {
    text.append(" AND ").append(term);
    parameters.push_back(encode_column(value));
  }
};

SqlCondition create_connection_condition(const LedgerFilter& filter) {
  SqlCondition condition;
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
                                                                                ArchiveSchema schema) {
  if (schema == ArchiveSchema::absent) return std::nullopt;
  SqlCondition condition;
  if (filter.session_id) {
    condition.add_term("session_id = ?", *filter.session_id);
    if (filter.minutes.start != Minute::min()) condition.add_term("minute >= ?", filter.minutes.start);
    return std::pair("ledger_minutes", condition);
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

std::vector<ConnectionKey> list_first_keys(const LedgerContents& contents, std::size_t max_count = SIZE_MAX) {
  std::vector<ConnectionKey> keys;
  for (auto position = contents.begin(); position != contents.end() && keys.size() < max_count; ++position) {
    keys.push_back(position->first);
  }
  return keys;
}

}  // namespace

ArchiveReader::ArchiveReader(const std::string& location, const SqlOptions& options)
    : connection_(open_sql_connection(location, options)), schema_(read_archive_schema(*connection_)) {}

std::map<GatewayId, WatermarkSizes> ArchiveReader::read_watermark_sizes() {
  std::map<GatewayId, WatermarkSizes> sizes;
  if (schema_ == ArchiveSchema::absent) return sizes;
  connection_->execute_statement(
      "SELECT uploader_id, segment_id, size FROM ledger_watermarks", {}, [&](const SqlRow& row) {
        sizes[static_cast<GatewayId>(row.get_integer(0))][SegmentId{Duration{row.get_integer(1)}}] =
            static_cast<std::size_t>(row.get_integer(2));
      });
  return sizes;
}

bool ArchiveReader::covers_gateway(GatewayId gateway_id, MinuteRange minutes, std::uint64_t run_number, WallTime now) {
  const ProgressByGateway progress_by_gateway = read_upload_progress(*connection_, schema_, gateway_id);
  const bool has_progress = progress_by_gateway.contains(gateway_id);
  if (has_progress) run_number = std::max(run_number, progress_by_gateway.at(gateway_id).run_number);
  const std::map<GatewayId, std::uint64_t> retired_runs = read_retirements(*connection_);
  if (retired_runs.contains(gateway_id) && retired_runs.at(gateway_id) >= run_number) return true;
  if (!has_progress) return false;
  const UploadProgress& progress = progress_by_gateway.at(gateway_id);
  // A gateway whose clock was ahead may have logged earlier minutes after its correction.
  if (minutes.end <= progress.end_minute && progress.end_minute <= floor_to_minute(now) + kMaxProgressClockLead)
    return true;
  if (!progress.is_stopped || progress.run_number < run_number) return false;
  // A gateway may also have run again without reaching this archive or a peer.
  const std::uint64_t digest = compute_unfinished_digest(*connection_, gateway_id, progress.end_minute);
  return digest == 0 || digest == progress.unfinished_digest;
}

void ArchiveReader::select_matching_rows(std::string_view columns, const LedgerFilter& filter,
                                         ConnectionPartition partition, const SqlRowVisitor& visit_row) {
  if (schema_ == ArchiveSchema::absent) return;
  SqlCondition condition = create_connection_condition(filter);
  if (partition.count > 1)
    condition.add_term(fmt::format("(connection_id & {}) = ?", partition.count - 1), partition.index);
  connection_->execute_statement(
      fmt::format("SELECT {} FROM ledger_connections WHERE {}", columns,
                  fmt::format(fmt::runtime(connection_->get_dialect().match_connections), condition.text)),
      condition.parameters, visit_row);
}

void ArchiveReader::verify_range_bounds(const LedgerFilter& filter) {
  if (schema_ == ArchiveSchema::absent || filter.minutes == MinuteRange{}) return;
  std::vector<ConnectionKey> keys;
  const auto add_key = [&](const SqlRow& row) { keys.push_back(decode_connection_key(row, 0)); };
  if (filter.session_id || filter.account || filter.gateway_id) {
    select_matching_rows("session_id, connection_id", filter, {}, add_key);
  } else {
    // A connection that crosses an end of the range has an upload on the day of the adjacent minute.
    const auto [start, end] = filter.minutes;
    const Minute day_before = floor_to_day(start == Minute::min() ? end : start - 1min);
    SqlCondition condition = create_connection_condition(filter);
    std::ranges::move(encode_row(day_before, end == Minute::max() ? day_before : floor_to_day(end)),
                      std::back_inserter(condition.parameters));
    connection_->execute_statement(
        fmt::format(R"(SELECT session_id, connection_id FROM ledger_connections WHERE {} INTERSECT
                       SELECT session_id, connection_id FROM ledger_uploads WHERE day_start_minute IN (?, ?))",
                    condition.text),
        condition.parameters, add_key);
  }
  verify_minute_bounds(keys);
}

void ArchiveReader::verify_filter(const LedgerFilter& filter) {
  verify_range_bounds(filter);
  const auto redundant_table = select_redundant_table(*connection_, filter, schema_);
  if (!redundant_table) return;
  const SqlCondition condition = create_connection_condition(filter);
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
                     WHERE account IS NOT NULL OR EXISTS (SELECT 1 FROM ledger_minutes AS m
                       WHERE m.session_id = k.session_id AND m.connection_id = k.connection_id))",
                  redundant_table->first, redundant_table->second.text, condition.text),
      parameters, verify_row);
  verify_minute_bounds(keys_outside_range);
}

void ArchiveReader::select_rows_by_key(std::string_view columns, std::string_view table,
                                       std::span<const ConnectionKey> keys, const SqlRowVisitor& visit_row) {
  while (!keys.empty() && schema_ != ArchiveSchema::absent) {
    const auto chunk = keys.first(std::min(kMaxRowsPerStatement, keys.size()));
    keys = keys.subspan(chunk.size());
    SqlValues parameters;
    for (const auto& [session_id, connection_id] : chunk) {
      std::ranges::move(encode_row(session_id, connection_id), std::back_inserter(parameters));
    }
    const std::string sql = fmt::format(
        R"(WITH requested (requested_session_id, requested_connection_id) AS (VALUES {})
           SELECT {} FROM requested CROSS JOIN {}
           WHERE session_id = requested_session_id AND connection_id = requested_connection_id)",
        repeat_list_item("(?,?)", chunk.size()), columns, table);
    connection_->execute_statement(sql, parameters, visit_row);
  }
}

void ArchiveReader::visit_connections(std::span<const ConnectionKey> keys, const ConnectionVisitor& visit_connection) {
  select_rows_by_key(kConnectionColumns, "ledger_connections", keys,
                     [&](const SqlRow& row) { visit_connection(decode_connection(row), decode_minute(row, 4)); });
}

void ArchiveReader::verify_minute_bounds(std::span<const ConnectionKey> keys) {
  const std::string columns =
      fmt::format("first_minute, last_minute, COALESCE((SELECT MIN{0}), 0), COALESCE((SELECT MAX{0}), 0)",
                  "(minute) FROM ledger_minutes WHERE session_id = c.session_id AND connection_id = c.connection_id");
  select_rows_by_key(columns, "ledger_connections AS c", keys, [](const SqlRow& row) {
    if (row.get_integer(0) != row.get_integer(2) || row.get_integer(1) != row.get_integer(3)) {
      throw ArchiveError(kDamagedMinuteMessage);
    }
  });
}

// Any later entry can correct a minute, and a handover's row may lack a record, so no subset of the rows is enough.
void ArchiveReader::visit_all_minutes(LedgerContents contents, Minute start, const HistoryVisitor& visit_history) {
  while (!contents.empty()) {
    const std::vector<ConnectionKey> keys = list_first_keys(contents, kMaxFullHistoriesPerStatement);
    std::map<ConnectionKey, std::string> accounts;
    for (const ConnectionKey& key : keys) accounts[key] = contents.at(key).get_latest_entry().account;
    verify_minute_bounds(keys);
    std::map<ConnectionKey, std::set<Minute>> read_minutes;
    select_rows_by_key("minute, gateway_record, client_record, session_id, connection_id", "ledger_minutes", keys,
                       [&](const SqlRow& row) {
                         const ConnectionKey key = decode_connection_key(row, 3);
                         if (!read_minutes[key].insert(decode_minute(row, 0)).second)
                           throw ArchiveError(kDamagedMinuteMessage);
                         ConnectionHistory& history = contents.at(key);
                         history.add_entry(decode_entry(row, accounts.at(key)));
                         history.merge_inner_entries({.end = start});
                       });
    for (const ConnectionKey& key : keys) visit_history(contents.extract(key).mapped());
  }
}

std::vector<ConnectionKey> ArchiveReader::find_expired_keys(std::span<const ConnectionKey> keys) {
  std::vector<ConnectionKey> expired_keys;
  if (schema_ != ArchiveSchema::current) return expired_keys;
  select_rows_by_key("session_id, connection_id", "ledger_expired", keys,
                     [&](const SqlRow& row) { expired_keys.push_back(decode_connection_key(row, 0)); });
  return expired_keys;
}

StoreReply ArchiveReader::read_store(const StoreRequest& request) {
  StoreReply reply;
  if (request.round == StoreRound::keys) {
    verify_filter(request.filter);
    select_matching_rows("session_id, connection_id", request.filter, {},
                         [&](const SqlRow& row) { reply.keys.push_back(decode_connection_key(row, 0)); });
    if (request.filter.account.value_or("").empty() || request.filter.minutes == MinuteRange{}) return reply;
    // The entries that name the account may all be in other stores, and outside the time range.
    LedgerFilter unnamed_filter = request.filter;
    unnamed_filter.account = "";
    select_matching_rows(kConnectionColumns, unnamed_filter, {}, [&](const SqlRow& row) {
      const LedgerEntry entry = decode_connection(row);
      if (!entry.has_known_account()) reply.keys.push_back(entry.get_key());
    });
    return reply;
  }
  LedgerContents contents;
  visit_connections(request.keys, [&](const LedgerEntry& entry, Minute first_minute) {
    contents[entry.get_key()].add_entry(entry);
    if (contents.size() > request.max_entry_count) throw EntryLimitError(request.max_entry_count);
    if (!request.filter.minutes.contains(first_minute)) reply.keys.push_back(entry.get_key());
  });
  const auto add_history = [&](const ConnectionHistory& history) { reply.add_history(history, request); };
  if (request.round == StoreRound::minutes) {
    visit_all_minutes(std::move(contents), request.filter.minutes.start, add_history);
  } else {
    while (!contents.empty()) add_history(contents.extract(contents.begin()).mapped());
  }
  reply.expired_keys = find_expired_keys(request.keys);
  return reply;
}

void ArchiveReader::visit_histories(const LedgerFilter& filter, ConnectionPartition partition,
                                    LedgerContents other_contents, const HistoryVisitor& visit_history) {
  if (partition.index == 0) verify_filter(filter);
  LedgerContents partial_contents;
  const auto visit_connection = [&](const LedgerEntry& entry, Minute first_minute) {
    const auto other = other_contents.extract(entry.get_key());
    ConnectionHistory history = other ? std::move(other.mapped()) : ConnectionHistory();
    history.add_entry(entry);
    if (!filter.needs_every_minute && filter.minutes.contains(first_minute) && history.is_within(filter.minutes)) {
      visit_history(history);
    } else {
      partial_contents[entry.get_key()] = std::move(history);
    }
  };
  select_matching_rows(kConnectionColumns, filter, partition,
                       [&](const SqlRow& row) { visit_connection(decode_connection(row), decode_minute(row, 4)); });
  // These rows do not match by themselves, but may be the baseline of another store's entry that does.
  visit_connections(list_first_keys(other_contents), visit_connection);
  visit_all_minutes(std::move(partial_contents), filter.minutes.start, visit_history);
  for (auto& [key, history] : other_contents) visit_history(history);
}

}  // namespace vuora
