#include "gateway/archive/archive_schema.h"

#include <fmt/format.h>
#include <xxhash.h>

#include <algorithm>
#include <bit>
#include <boost/endian/conversion.hpp>
#include <set>

#include "core/ledger/archive.h"
#include "core/protocol/codec.h"

namespace vuora {
namespace {

constexpr std::int64_t kSchemaVersion = 1;

/// `ledger_connections` has the best records of each connection, and `ledger_minutes` its cumulative records by minute.
/// `ledger_uploads` names the connections that a gateway uploaded, and `ledger_watermarks` the size of each log file.
constexpr std::array kTables{
    "ledger_schema (version BIGINT PRIMARY KEY)",
    R"(ledger_connections (
         session_id BIGINT, connection_id BIGINT, account BYTEA NOT NULL, gateway_id BIGINT NOT NULL,
         first_minute BIGINT NOT NULL, last_minute BIGINT NOT NULL,
         gateway_record BYTEA NOT NULL, client_record BYTEA NOT NULL,
         PRIMARY KEY (session_id, connection_id)))",
    R"(ledger_minutes (
         session_id BIGINT, connection_id BIGINT, minute BIGINT,
         gateway_record BYTEA NOT NULL, client_record BYTEA NOT NULL,
         PRIMARY KEY (session_id, connection_id, minute)))",
    R"(ledger_uploads (
         uploader_id BIGINT, day_start_minute BIGINT, session_id BIGINT, connection_id BIGINT,
         PRIMARY KEY (uploader_id, day_start_minute, session_id, connection_id)))",
    R"(ledger_watermarks (
         uploader_id BIGINT, segment_id BIGINT, size BIGINT NOT NULL,
         start_minute BIGINT NOT NULL, end_minute BIGINT NOT NULL,
         PRIMARY KEY (uploader_id, segment_id)))",
};

constexpr std::array kIndexes{
    "ledger_connections_by_account ON ledger_connections (account, last_minute, first_minute)",
    "ledger_connections_by_gateway ON ledger_connections (gateway_id, last_minute, first_minute)",
    "ledger_connections_by_time ON ledger_connections (last_minute, first_minute)",
};

/// `ledger_accounts` names the connections of each account and day a second time, which reveals a damaged index.
/// `ledger_expired` has the keys of deleted connections, with the retention's limit at that time.
/// `ledger_stops` has the state at each gateway's last progress or stop, and `ledger_markers` ArchiveList's markers.
constexpr std::array kAddedTables{
    R"(ledger_progress (
         uploader_id BIGINT PRIMARY KEY, end_minute BIGINT NOT NULL, is_stopped BIGINT NOT NULL,
         run_number BIGINT NOT NULL))",
    R"(ledger_stops (
         uploader_id BIGINT PRIMARY KEY, unfinished_digest BIGINT NOT NULL, uploaded_size BIGINT NOT NULL,
         oldest_segment_id BIGINT NOT NULL))",    "ledger_markers (marker_id BIGINT PRIMARY KEY, minute BIGINT NOT NULL)",
    R"(ledger_accounts (
         account BYTEA, day_start_minute BIGINT, session_id BIGINT, connection_id BIGINT,
         PRIMARY KEY (account, day_start_minute, session_id, connection_id)))",
    R"(ledger_expired (
         session_id BIGINT, connection_id BIGINT, expiry_minute BIGINT NOT NULL,
         PRIMARY KEY (session_id, connection_id)))",
};

constexpr std::array kAddedIndexes{"ledger_expired_by_time ON ledger_expired (expiry_minute)",
                                   "ledger_accounts_by_time ON ledger_accounts (day_start_minute)"};

/// `ledger_blocks` replaces `ledger_minutes`. `ledger_receipts` has each gateway's last upload on request.
/// In `ledger_events`, `number` is 0 while an event is pending, and -1 if it was withdrawn. `return_epoch` is 0
/// except in a move back to a connection that had been the primary before.
constexpr std::array kUploadTables{
    R"(ledger_blocks (
         session_id BIGINT, connection_id BIGINT, start_minute BIGINT, first_minute BIGINT NOT NULL,
         last_minute BIGINT NOT NULL, has_correction BIGINT NOT NULL, content BYTEA NOT NULL,
         PRIMARY KEY (session_id, connection_id, start_minute)))",
    "ledger_receipts (uploader_id BIGINT PRIMARY KEY, receipt BIGINT NOT NULL)",
    R"(ledger_events (
         session_id BIGINT, connection_id BIGINT, is_end BIGINT, number BIGINT NOT NULL, token BIGINT NOT NULL,
         ready_ms BIGINT NOT NULL, time_ms BIGINT NOT NULL, gateway_id BIGINT NOT NULL, epoch BIGINT NOT NULL,
         account BYTEA NOT NULL, cause BYTEA NOT NULL, return_epoch BIGINT,
         PRIMARY KEY (session_id, connection_id, is_end, return_epoch)))",
};

constexpr std::array kUploadIndexes{
    "ledger_corrections ON ledger_blocks (session_id, connection_id, has_correction) WHERE has_correction = 1",
    "ledger_events_by_number ON ledger_events (number, ready_ms)"};

std::string repeat_list_item(std::string_view item, std::size_t count) {
  return fmt::to_string(fmt::join(std::vector(count, item), ","));
}

/// Creates those of `tables` and `indexes` that are missing. Call it within a write transaction.
void create_tables(SqlConnection& connection, std::span<const char* const> tables,
                   std::span<const char* const> indexes) {
  const SqlDialect& dialect = connection.get_dialect();
  for (const char* table : tables)
    connection.execute_statement(fmt::format("CREATE TABLE IF NOT EXISTS {} {}", table, dialect.table_options), {}, {});
  for (const char* index : indexes)
    connection.execute_statement(fmt::format("CREATE INDEX IF NOT EXISTS {}", index), {}, {});
}

/// Each number is its byte count, then its significant bytes in big-endian order. That preserves the order of ranks.
void append_rank(const RecordRank& rank, ByteVector& output) {
  for (const std::uint64_t number : rank) {
    const auto byte_count = static_cast<std::uint8_t>((std::bit_width(number) + 7) / 8);
    output.push_back(byte_count);
    for (unsigned index = byte_count; index-- > 0;) output.push_back(static_cast<std::uint8_t>(number >> (8 * index)));
  }
}

ByteView skip_rank(ByteView bytes) {
  for (std::size_t index = 0; index < RecordRank{}.size() && !bytes.empty(); ++index) {
    bytes = bytes.subspan(std::min<std::size_t>(bytes.front() + 1, bytes.size()));
  }
  return bytes;
}

/// A record's trailer is a checksum, then one of these, which no encoded number ends with. Releases up to 0.2.0 ignore
/// it, and write none.
constexpr std::uint8_t kTrailerMarker = 0xff;
constexpr std::uint8_t kAccountTrailerMarker = 0xfc;  // The checksum also covers the connection's account.

using RecordTrailer = std::array<std::uint8_t, kRecordTrailerSize>;

RecordTrailer compute_record_trailer(ByteView bytes, std::optional<std::string_view> account) {
  RecordTrailer trailer{};
  const XXH32_hash_t seed = account ? XXH32(account->data(), account->size(), 0) : 0;
  boost::endian::store_little_u32(trailer.data(), XXH32(bytes.data(), bytes.size(), seed));
  trailer.back() = account ? kAccountTrailerMarker : kTrailerMarker;
  return trailer;
}

template <typename Record>
ByteVector encode_record(const std::optional<Record>& record, std::optional<std::string_view> account = {}) {
  ByteVector bytes;
  if (!record) return bytes;
  bytes.reserve(sizeof(Record) / 2);
  append_rank(compute_rank(*record), bytes);
  encode_value(kRecordFormatVersion, bytes);
  encode_value(*record, bytes);
  std::ranges::copy(compute_record_trailer(bytes, account), std::back_inserter(bytes));
  return bytes;
}

template <typename Record>
std::optional<Record> decode_record(ByteView bytes, std::optional<std::string_view> account) {
  if (bytes.empty()) return std::nullopt;
  Decoder decoder(skip_rank(bytes));
  const auto version = decoder.decode_value<std::uint8_t>();
  decoder = Decoder(decoder.get_remaining_bytes(), version.value_or(0));
  auto record = decoder.decode_value<Record>();
  const ByteView trailer = decoder.get_remaining_bytes();
  if (bytes.back() != kAccountTrailerMarker) account.reset();
  const bool is_intact =
      account || bytes.back() == kTrailerMarker
          ? std::ranges::equal(trailer, compute_record_trailer(bytes.first(bytes.size() - trailer.size()), account))
          : trailer.empty();
  if (!version || *version > kRecordFormatVersion || !record || !is_intact) {
    throw ArchiveError(kDamagedRecordMessage);
  }
  return record;
}

}  // namespace

ArchiveSchema read_archive_schema(SqlConnection& connection, bool is_writer) {
  std::set<std::string> tables;
  std::set<std::string> read_only_tables;
  bool can_create_tables = false;
  connection.execute_statement(std::string(connection.get_dialect().list_tables), {}, [&](const SqlRow& row) {
    tables.emplace(view_as_text(row.get_bytes(0)));
    if (row.get_integer(1) == 0) read_only_tables.emplace(view_as_text(row.get_bytes(0)));
    can_create_tables = row.get_integer(2) != 0;
  });
  if (!tables.contains("ledger_schema")) return ArchiveSchema::absent;
  connection.execute_statement("SELECT version FROM ledger_schema", {}, [](const SqlRow& row) {
    if (row.get_integer(0) == kSchemaVersion) return;
    throw ArchiveError(fmt::format("archive: the schema has version {}, and this release supports version {}",
                                   row.get_integer(0), kSchemaVersion));
  });
  ArchiveSchema schema = ArchiveSchema::current;
  for (const std::string definition : kAddedTables) {
    const std::string name = definition.substr(0, definition.find(' '));
    if (is_writer && (tables.contains(name) ? read_only_tables.contains(name) : !can_create_tables)) {
      return ArchiveSchema::restricted;
    }
    if (!tables.contains(name)) schema = ArchiveSchema::initial;
  }
  return schema;
}

bool has_archive_schema(SqlConnection& connection) { return read_archive_schema(connection) != ArchiveSchema::absent; }

void create_archive_schema(SqlConnection& connection) {
  connection.begin_write_transaction();
  connection.execute_statement(std::string(connection.get_dialect().lock_schema), {}, {});
  // A whole fleet may wait for this lock at its first start, so only its first holder has work to do.
  const ArchiveSchema schema = read_archive_schema(connection);
  if (schema == ArchiveSchema::absent) {
    create_tables(connection, kTables, kIndexes);
    create_tables(connection, kUploadTables, kUploadIndexes);
    connection.execute_statement("INSERT INTO ledger_schema VALUES (?)", encode_row(std::uint64_t{kSchemaVersion}), {});
  }
  // The restore of an earlier release's dump leaves these in place.
  if (schema != ArchiveSchema::current) create_tables(connection, kAddedTables, kAddedIndexes);
  connection.execute_statement("COMMIT", {}, {});
}

void create_upload_tables(SqlConnection& connection) {
  const auto has_tables = [&] {
    return std::ranges::all_of(
        kUploadTables, [&](std::string_view table) { return has_table(connection, table.substr(0, table.find(' '))); });
  };
  if (has_tables()) return;
  connection.begin_write_transaction();
  connection.execute_statement(std::string(connection.get_dialect().lock_schema), {}, {});
  if (!has_tables()) create_tables(connection, kUploadTables, kUploadIndexes);
  connection.execute_statement("COMMIT", {}, {});
}

void insert_rows(SqlConnection& connection, std::string_view table, std::vector<SqlValues> rows,
                 std::string_view conflict_action, const SqlRowVisitor& visit_row) {
  for (std::size_t first_index = 0; first_index < rows.size(); first_index += kMaxRowsPerStatement) {
    const auto chunk = std::span(rows).subspan(first_index, std::min(kMaxRowsPerStatement, rows.size() - first_index));
    const std::string placeholders = fmt::format("({})", repeat_list_item("?", chunk.front().size()));
    SqlValues parameters;
    for (SqlValues& row : chunk) std::ranges::move(row, std::back_inserter(parameters));
    connection.execute_statement(fmt::format("INSERT INTO {} AS existing VALUES {} ON CONFLICT {}", table,
                                             repeat_list_item(placeholders, chunk.size()), conflict_action),
                                 parameters, visit_row);
  }
}

RowSelector select_by_keys(SqlConnection& connection, std::span<const ConnectionKey> keys, std::string condition) {
  return [&connection, keys, condition = std::move(condition)](std::string_view columns, std::string_view table,
                                                               const SqlRowVisitor& visit_row) {
    for (std::size_t first_index = 0; first_index < keys.size(); first_index += kMaxRowsPerStatement) {
      const auto chunk = keys.subspan(first_index, std::min(kMaxRowsPerStatement, keys.size() - first_index));
      SqlValues parameters;
      for (const auto& [session_id, connection_id] : chunk)
        std::ranges::move(encode_row(session_id, connection_id), std::back_inserter(parameters));
      connection.execute_statement(
          fmt::format(R"(WITH requested (requested_session_id, requested_connection_id) AS (VALUES {})
                         SELECT {} FROM requested CROSS JOIN {}
                         WHERE session_id = requested_session_id AND connection_id = requested_connection_id AND {})",
                      repeat_list_item("(?,?)", chunk.size()), columns, table, condition),
          parameters, visit_row);
    }
  };
}

SqlValue encode_column(const std::optional<GatewayCopy>& copy) { return encode_record(copy); }

SqlValue encode_column(const std::optional<ClientRecord>& record) { return encode_record(record); }

ByteVector encode_record_with_account(const LedgerEntry& entry) { return encode_record(entry.gateway, entry.account); }

void verify_record_with_account(ByteView bytes, std::string_view account) {
  std::ignore = decode_record<GatewayCopy>(bytes, account);
}

Minute decode_minute(const SqlRow& row, int column) { return Minute{std::chrono::minutes{row.get_integer(column)}}; }

LedgerEntry decode_entry(const SqlRow& row, std::string_view account) {
  return {.time = clamp_entry_time(decode_minute(row, 0)),
          .account = std::string(account),
          .gateway = decode_record<GatewayCopy>(row.get_bytes(1), account),
          .client = decode_record<ClientRecord>(row.get_bytes(2), account)};
}

}  // namespace vuora
