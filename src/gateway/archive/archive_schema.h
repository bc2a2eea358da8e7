#pragma once

// The archive's tables, and the encoding of their columns.

#include "core/ledger/ledger_entry.h"
#include "gateway/archive/sql_connection.h"

namespace vuora {

/// Returns whether the tables exist. Throws ArchiveError if a later release created them.
[[nodiscard]] bool has_archive_schema(SqlConnection& connection);
/// Several gateways may call this at once.
void create_archive_schema(SqlConnection& connection);

/// Ids of 2^63 and above are stored as negative numbers.
[[nodiscard]] inline SqlValue encode_column(std::uint64_t id) { return static_cast<std::int64_t>(id); }
[[nodiscard]] inline SqlValue encode_column(Minute minute) { return minute.time_since_epoch().count(); }
/// Text is stored as bytes, so that no account name can make the database refuse a batch.
[[nodiscard]] inline SqlValue encode_column(std::string_view text) { return ByteVector(text.begin(), text.end()); }
/// A record's column starts with its rank, so that SQL merges two copies by keeping the greater byte string.
[[nodiscard]] SqlValue encode_column(const std::optional<GatewayCopy>& copy);
[[nodiscard]] SqlValue encode_column(const std::optional<ClientRecord>& record);

[[nodiscard]] Minute decode_minute(const SqlRow& row, int column);
/// Decodes a row that starts with a minute, a gateway record and a client record.
[[nodiscard]] LedgerEntry decode_entry(const SqlRow& row, std::string_view account);

}  // namespace vuora
