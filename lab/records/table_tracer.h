#pragma once

#include "core/session/gateway/gateway_tracer.h"
#include "lab/records/table_writer.h"

namespace vuora {

/// Writes one gateway shard's part of the `sends` and `uplink` tables.
class TableTracer final : public GatewayTracer {
 public:
  /// `start_time` is the scenario's time 0 on the gateway's clock. By default it is the one that the runner publishes,
  /// and nothing is recorded until then.
  TableTracer(const std::filesystem::path& run_directory, GatewayId gateway_id, std::size_t shard_index,
              std::optional<Timestamp> start_time = std::nullopt);

  void record_frame(SessionId session_id, const FrameTransfer& transfer) override;
  void record_uplink(const UplinkStatus& status, Timestamp now) override;

 private:
  bool load_start_time();

  std::filesystem::path run_directory_;
  GatewayId gateway_id_;
  std::uint8_t shard_index_;
  std::optional<Timestamp> start_time_;
  TableWriter<SendRow> send_writer_;
  TableWriter<UplinkRow> uplink_writer_;
};

}  // namespace vuora
