#pragma once

// The archive's tables, and the encoding of their columns.

#include <map>
#include <ranges>

#include "core/ledger/ledger_entry.h"
#include "gateway/archive/sql_connection.h"

namespace vuora {

/// Well within both databases' limits on parameters, which are 32,766 and 65,535.
inline constexpr std::size_t kMaxRowsPerStatement = 128;
/// A record's column ends with its checksum.
inline constexpr std::size_t kRecordTrailerSize = 5;
inline constexpr const char* kDamagedRecordMessage = "archive: a record is damaged, or needs a later release";

/// An `initial` schema, of releases up to 0.2.0, lacks some tables, which those releases ignore.
/// It is `restricted` for a writer that may neither create nor write those tables, and does without them.
/// Up to 0.3.0, a `current` one may still lack the tables that create_upload_tables adds.
enum class ArchiveSchema : std::uint8_t { absent, initial, restricted, current };

/// Both throw ArchiveError if a later release created the tables.
[[nodiscard]] ArchiveSchema read_archive_schema(SqlConnection& connection, bool is_writer = false);
[[nodiscard]] bool has_archive_schema(SqlConnection& connection);
/// Creates the missing tables. Several gateways may call this at once.
void create_archive_schema(SqlConnection& connection);
/// The same for the tables that release 0.4.0 added, without which no writer works.
void create_upload_tables(SqlConnection& connection);

[[nodiscard]] inline SqlValue encode_column(ByteVector bytes) { return bytes; }
/// Ids of 2^63 and above are stored as negative numbers.
[[nodiscard]] inline SqlValue encode_column(std::uint64_t id) { return static_cast<std::int64_t>(id); }
[[nodiscard]] inline SqlValue encode_column(Minute minute) { return minute.time_since_epoch().count(); }
/// Text is stored as bytes, so that no account name can make the database refuse a batch.
[[nodiscard]] inline SqlValue encode_column(std::string_view text) { return ByteVector(text.begin(), text.end()); }
/// A record's column starts with its rank, so that SQL merges two copies by keeping the greater byte string.
[[nodiscard]] SqlValue encode_column(const std::optional<GatewayCopy>& copy);
[[nodiscard]] SqlValue encode_column(const std::optional<ClientRecord>& record);
/// Returns the column of the entry's gateway record, with a checksum that also covers its account.
[[nodiscard]] ByteVector encode_record_with_account(const LedgerEntry& entry);
/// Throws ArchiveError unless `bytes`, from encode_record_with_account or an earlier release, are intact with
/// `account`.
void verify_record_with_account(ByteView bytes, std::string_view account);

template <typename... Value>
[[nodiscard]] SqlValues encode_row(const Value&... values) {
  SqlValues row;
  row.reserve(sizeof...(values));
  (row.push_back(encode_column(values)), ...);
  return row;
}

/// `visit_row` gets the rows of a RETURNING clause in `conflict_action`, which names the stored row `existing`.
void insert_rows(SqlConnection& connection, std::string_view table, std::vector<SqlValues> rows,
                 std::string_view conflict_action, const SqlRowVisitor& visit_row = {});

/// Visits `columns` of some connections' rows in `table`.
using RowSelector = std::function<void(std::string_view columns, std::string_view table, const SqlRowVisitor&)>;
/// The result refers to `connection` and `keys`.
[[nodiscard]] RowSelector select_by_keys(SqlConnection& connection, std::span<const ConnectionKey> keys,
                                         std::string condition = "TRUE");

template <typename Value>
[[nodiscard]] std::vector<ConnectionKey> list_keys(const std::map<ConnectionKey, Value>& values) {
  const auto keys = std::views::keys(values);
  return {keys.begin(), keys.end()};
}

[[nodiscard]] inline ConnectionKey decode_connection_key(const SqlRow& row, int column) {
  return {row.get_integer(column), row.get_integer(column + 1)};
}
[[nodiscard]] inline Minute floor_to_day(Minute minute) { return std::chrono::floor<std::chrono::days>(minute); }
[[nodiscard]] Minute decode_minute(const SqlRow& row, int column);
/// Decodes a row that starts with a minute, a gateway record and a client record. `account` is its connection's.
[[nodiscard]] LedgerEntry decode_entry(const SqlRow& row, std::string_view account);

}  // namespace vuora
