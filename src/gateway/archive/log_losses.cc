#include "gateway/archive/log_losses.h"

#include <fmt/core.h>

#include "core/ledger/log_format.h"
#include "gateway/archive/archive_schema.h"
#include "platform/text/calendar_time.h"

namespace vuora {

std::vector<StoredLogLoss> read_log_losses(SqlConnection& connection) {
  std::vector<StoredLogLoss> losses;
  if (!has_table(connection, "ledger_losses")) return losses;
  connection.execute_statement(
      "SELECT uploader_id, segment_id, start_minute, end_minute, is_discarded FROM ledger_losses", {},
      [&](const SqlRow& row) {
        losses.push_back({{static_cast<GatewayId>(row.get_integer(0)),
                           SegmentId{Duration{row.get_integer(1)}},
                           {decode_minute(row, 2), decode_minute(row, 3)}},
                          row.get_integer(4) != 0});
      });
  return losses;
}

void store_log_loss(SqlConnection& connection, const StoredLogLoss& stored) {
  const auto& [uploader_id, segment_id, minutes] = stored.loss;
  connection.begin_write_transaction();
  create_missing_table(
      connection, "ledger_losses",
      R"(uploader_id BIGINT, segment_id BIGINT, start_minute BIGINT NOT NULL, end_minute BIGINT NOT NULL,
                          is_discarded BIGINT NOT NULL, PRIMARY KEY (uploader_id, segment_id))");
  insert_rows(
      connection, "ledger_losses",
      {encode_row(uploader_id, static_cast<std::uint64_t>(segment_id.time_since_epoch().count()), minutes.start,
                  minutes.end, stored.is_discarded ? 1U : 0U)},
      R"((uploader_id, segment_id) DO UPDATE SET end_minute = excluded.end_minute, is_discarded = excluded.is_discarded
                 WHERE (excluded.end_minute, excluded.is_discarded) > (existing.end_minute, existing.is_discarded))");
  connection.execute_statement("COMMIT", {}, {});
}

std::vector<LogLoss> discard_log_losses(SqlConnection& connection, GatewayId gateway_id) {
  std::vector<LogLoss> losses;
  for (const auto& [loss, is_discarded] : read_log_losses(connection)) {
    if (is_discarded || loss.uploader_id != gateway_id) continue;
    store_log_loss(connection, {loss, true});
    losses.push_back(loss);
  }
  return losses;
}

std::string describe_log_loss(const LogLoss& loss) {
  return fmt::format("entries from {} to {} that gateway {} had not uploaded when its file {} was damaged",
                     format_wall_time(loss.minutes.start), format_wall_time(loss.minutes.end), loss.uploader_id,
                     SegmentFile{.id = loss.segment_id}.get_name());
}

}  // namespace vuora
