#include "lab/records/table_tracer.h"

#include <fmt/core.h>

#include "lab/records/start_time.h"

namespace vuora {
namespace {

std::string format_part_name(GatewayId gateway_id, std::size_t shard_index) {
  return fmt::format("gateway-{}-{}", gateway_id, shard_index);
}

}  // namespace

TableTracer::TableTracer(const std::filesystem::path& run_directory, GatewayId gateway_id, std::size_t shard_index,
                         std::optional<Timestamp> start_time)
    : run_directory_(run_directory),
      gateway_id_(gateway_id),
      shard_index_(static_cast<std::uint8_t>(shard_index)),
      start_time_(start_time),
      send_writer_(run_directory, format_part_name(gateway_id, shard_index)),
      uplink_writer_(run_directory, format_part_name(gateway_id, shard_index)) {}

void TableTracer::record_frame(SessionId session_id, const FrameTransfer& transfer) {
  if (!load_start_time()) return;
  send_writer_.append_row({
      .session_id = static_cast<std::uint32_t>(session_id),
      .gateway = gateway_id_,
      .frame_index = static_cast<std::int64_t>(transfer.descriptor.index),
      .enqueue_time = transfer.enqueue_time - *start_time_,
      .first_send_time = transfer.first_send_time ? *transfer.first_send_time - *start_time_ : kNoTime,
      .last_send_time = transfer.last_send_time ? *transfer.last_send_time - *start_time_ : kNoTime,
      .dequeue_time = transfer.dequeue_time - *start_time_,
      .pacing_mbps = static_cast<float>(transfer.pacing_rate.to_mbps()),
      .estimate_mbps = static_cast<float>(transfer.capacity_estimate.to_mbps()),
      .is_discarded = transfer.loss_reason.has_value(),
      .reason = transfer.loss_reason.value_or(LossReason::unknown),
      .shard_index = shard_index_,
      .is_resent = transfer.is_resent,
      .unsent_fraction = transfer.unsent_fraction,
  });
}

void TableTracer::record_uplink(const UplinkStatus& status, Timestamp now) {
  if (!load_start_time() || now < *start_time_) return;
  uplink_writer_.append_row({.gateway = gateway_id_,
                             .time = now - *start_time_,
                             .status = {.pacing_rate = status.pacing_rate,
                                        .share_per_weight = status.share_per_weight,
                                        .offered_rate = status.offered_rate,
                                        .debt = status.debt,
                                        .forgiven_debt = status.forgiven_debt,
                                        .sent = status.sent}});
}

bool TableTracer::load_start_time() {
  if (!start_time_) start_time_ = read_start_time(run_directory_);
  return start_time_.has_value();
}

}  // namespace vuora
