#include "gateway/archive/upload_progress.h"

#include <fmt/core.h>
#include <xxhash.h>

#include <set>

namespace vuora {
namespace {

/// Returns the connections from `start` on that are open, or known only from other gateways.
std::set<ConnectionKey> find_unfinished_connections(SqlConnection& connection, GatewayId gateway_id, Minute start) {
  std::set<ConnectionKey> open_keys;
  std::set<ConnectionKey> handover_keys;
  connection.execute_statement(
      R"(SELECT last_minute, gateway_record, client_record, account FROM ledger_connections
         WHERE gateway_id = ? AND last_minute >= ?)",
      encode_row(gateway_id, start), [&](const SqlRow& row) {
        const LedgerEntry entry = decode_entry(row, view_as_text(row.get_bytes(3)));
        if (entry.gateway && entry.gateway->origin == RecordOrigin::live) open_keys.insert(entry.get_key());
        if (entry.is_handover() && entry.get_minute() >= start) handover_keys.insert(entry.get_key());
      });
  if (!handover_keys.empty()) {
    connection.execute_statement(
        "SELECT session_id, connection_id FROM ledger_uploads WHERE uploader_id = ?", encode_row(gateway_id),
        [&](const SqlRow& row) { handover_keys.erase({row.get_integer(0), row.get_integer(1)}); });
  }
  open_keys.merge(handover_keys);
  return open_keys;
}

}  // namespace

ProgressByGateway read_upload_progress(SqlConnection& connection, ArchiveSchema schema,
                                       std::optional<GatewayId> gateway_id) {
  ProgressByGateway progress;
  if (schema != ArchiveSchema::current) return progress;
  const auto add_row = [&](const SqlRow& row) {
    const std::int64_t added_size = row.get_integer(5);
    // The restore of an earlier release's dump replaces the uploads, and not this row.
    progress[static_cast<GatewayId>(row.get_integer(0))] = {
        .end_minute = added_size < 0 ? Minute{} : decode_minute(row, 1),
        .is_stopped = row.get_integer(2) != 0 && added_size == 0,
        .run_number = static_cast<std::uint64_t>(row.get_integer(3)),
        .unfinished_digest = static_cast<std::uint64_t>(row.get_integer(4))};
  };
  connection.execute_statement(
      fmt::format(R"(SELECT uploader_id, end_minute, is_stopped, run_number, COALESCE(unfinished_digest, 0),
                            (SELECT CAST(COALESCE(SUM(size), 0) AS BIGINT) FROM ledger_watermarks AS w
                             WHERE w.uploader_id = p.uploader_id AND segment_id >= COALESCE(oldest_segment_id, 0))
                            - COALESCE(uploaded_size, 0)
                     FROM ledger_progress AS p LEFT JOIN ledger_stops USING (uploader_id) WHERE {})",
                  gateway_id ? "uploader_id = ?" : "TRUE"),
      gateway_id ? encode_row(*gateway_id) : SqlValues{}, add_row);
  return progress;
}

std::uint64_t compute_unfinished_digest(SqlConnection& connection, GatewayId gateway_id, Minute start) {
  std::uint64_t digest = 0;
  for (const auto& [session_id, connection_id] : find_unfinished_connections(connection, gateway_id, start)) {
    const std::string text = fmt::format("{} {}", session_id, connection_id);
    digest = XXH64(text.data(), text.size(), digest);
  }
  return digest;
}

}  // namespace vuora
