#include "gateway/archive/remaining_gateways.h"

namespace vuora {
namespace {

/// A running gateway records its progress at least every 90 s, unless it has an upload pending.
constexpr Duration kMaxActiveProgressAge = 10min;
/// From the start of the minute in which a gateway stops for a change of `archive` until it has used the new one.
constexpr Duration kMaxRestartDuration = 2min;

}  // namespace

bool is_active_progress(const UploadProgress& row, WallTime now) {
  return !row.is_stopped && row.end_minute >= floor_to_minute(now - kMaxActiveProgressAge);
}

bool RemainingGateway::has_moved(const ProgressByGateway& target_progress) const {
  const auto row = target_progress.find(run.gateway_id);
  return row != target_progress.end() && row->second.run_number > run.run_number;
}

bool RemainingGateway::has_retired(const UploadProgress& row, WallTime now) const {
  if (!was_listed) return !is_active_progress(row, now);
  return row.is_stopped && row.end_minute <= floor_to_minute(now - kMaxRestartDuration);
}

std::vector<RemainingGateway> list_remaining_gateways(const ProgressByGateway& source_progress,
                                                      const ProgressByGateway& target_progress,
                                                      const std::optional<std::set<GatewayId>>& peer_ids,
                                                      WallTime copy_time) {
  std::vector<RemainingGateway> gateways;
  for (const auto& [id, row] : source_progress) {
    const RemainingGateway gateway{{id, row.run_number}, !peer_ids || peer_ids->contains(id)};
    if (!row.is_stopped && (gateway.was_listed || is_active_progress(row, copy_time)) &&
        !gateway.has_moved(target_progress)) {
      gateways.push_back(gateway);
    }
  }
  return gateways;
}

}  // namespace vuora
