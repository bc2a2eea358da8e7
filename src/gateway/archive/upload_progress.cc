#include "gateway/archive/upload_progress.h"

#include <fmt/core.h>
#include <xxhash.h>

#include <set>

#include "gateway/archive/gateway_retirement.h"
#include "gateway/archive/ledger_sources.h"
#include "platform/text/calendar_time.h"

namespace vuora {
namespace {

constexpr std::chrono::minutes kMaxProgressClockLead{2};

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

ProgressByGateway read_upload_progress(SqlConnection& connection, ArchiveSchema schema) {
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
      R"(SELECT uploader_id, end_minute, is_stopped, run_number, COALESCE(unfinished_digest, 0),
                            (SELECT CAST(COALESCE(SUM(size), 0) AS BIGINT) FROM ledger_watermarks AS w
                             WHERE w.uploader_id = p.uploader_id AND segment_id >= COALESCE(oldest_segment_id, 0))
                            - COALESCE(uploaded_size, 0)
                     FROM ledger_progress AS p LEFT JOIN ledger_stops USING (uploader_id))",
      {}, add_row);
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

ArchiveCoverage::ArchiveCoverage(const std::string& location, const SqlOptions& options, WallTime now) : now_(now) {
  if (is_missing_archive(location)) return;
  connection_ = open_sql_connection(location, options);
  progress_ = read_upload_progress(*connection_, read_archive_schema(*connection_));
  retired_runs_ = read_retirements(*connection_);
  if (!has_table(*connection_, "ledger_receipts")) return;
  connection_->execute_statement("SELECT uploader_id, receipt FROM ledger_receipts", {}, [this](const SqlRow& row) {
    receipts_[static_cast<GatewayId>(row.get_integer(0))] = static_cast<std::uint64_t>(row.get_integer(1));
  });
}

bool ArchiveCoverage::has_uploads_before(GatewayId gateway_id, Minute end) const {
  const auto position = progress_.find(gateway_id);
  // A gateway whose clock was ahead may have logged earlier minutes after its correction.
  return position != progress_.end() && end <= position->second.end_minute &&
         position->second.end_minute <= floor_to_minute(now_) + kMaxProgressClockLead;
}

bool ArchiveCoverage::covers_gateway(GatewayId gateway_id, Minute end, std::uint64_t run_number) const {
  const UploadProgress progress = progress_.contains(gateway_id) ? progress_.at(gateway_id) : UploadProgress{};
  run_number = std::max(run_number, progress.run_number);
  if (has_uploads_before(gateway_id, end)) return true;
  if (retired_runs_.contains(gateway_id) && retired_runs_.at(gateway_id) >= run_number) return true;
  if (!progress.is_stopped || progress.run_number < run_number) return false;
  // A gateway may also have run again without reaching this archive or a peer.
  const std::uint64_t digest = compute_unfinished_digest(*connection_, gateway_id, progress.end_minute);
  return digest == 0 || digest == progress.unfinished_digest;
}

std::string ArchiveCoverage::describe_gap(GatewayId gateway_id, std::string_view cause) const {
  const Minute end = progress_.contains(gateway_id) ? progress_.at(gateway_id).end_minute : Minute{};
  return fmt::format("the records of gateway {} ({}){}", gateway_id, cause,
                     end > Minute{} ? " from " + format_wall_time(end) + " on" : "");
}

}  // namespace vuora
