#include "gateway/archive/remaining_gateways.h"

#include <algorithm>

namespace vuora {
namespace {

/// A running gateway records its progress at least every 90 s, unless it has an upload pending.
constexpr Duration kMaxActiveProgressAge = 10min;
/// From the start of the minute in which a gateway stops for a change of `archive` until it has used the new one.
constexpr Duration kMaxRestartDuration = 2min;

RemainingGateway create_remaining_gateway(GatewayId id, const UploadProgress& row,
                                          const std::optional<std::set<GatewayId>>& peer_ids) {
  return {{id, row.run_number}, !peer_ids || peer_ids->contains(id), row.end_minute.time_since_epoch().count()};
}

}  // namespace

bool is_active_progress(const UploadProgress& row, WallTime now) {
  return !row.is_stopped && row.end_minute >= floor_to_minute(now - kMaxActiveProgressAge);
}

bool RemainingGateway::has_moved(const ProgressByGateway& target_progress) const {
  const auto row = target_progress.find(run.gateway_id);
  if (row == target_progress.end()) return false;
  const UploadProgress& progress = row->second;
  return std::tuple(progress.run_number, progress.is_stopped, progress.end_minute.time_since_epoch().count()) >
         std::tuple(run.run_number, false, end_minute);
}

bool RemainingGateway::has_retired(const UploadProgress& row, WallTime now) const {
  if (!was_listed) return !is_active_progress(row, now);
  return row.is_stopped && row.end_minute <= floor_to_minute(now - kMaxRestartDuration);
}

void refresh_remaining_gateways(std::vector<RemainingGateway>& gateways, const ProgressByGateway& source_progress,
                                const ProgressByGateway& target_progress,
                                const std::optional<std::set<GatewayId>>& peer_ids) {
  for (const auto& [id, row] : source_progress) {
    const RemainingGateway current = create_remaining_gateway(id, row, peer_ids);
    const auto known =
        std::ranges::find(gateways, id, [](const RemainingGateway& gateway) { return gateway.run.gateway_id; });
    if (known != gateways.end()) {
      *known = {current.run, known->was_listed, current.end_minute};
      continue;
    }
    const bool has_later_run = row.run_number > (target_progress.contains(id) ? target_progress.at(id).run_number : 0);
    // A copy omits a row without `end_minute`, so an unlisted one would start a copy at each call.
    if (has_later_run && (current.was_listed || row.end_minute > Minute{})) gateways.push_back(current);
  }
}

std::vector<RemainingGateway> list_remaining_gateways(const ProgressByGateway& source_progress,
                                                      const ProgressByGateway& target_progress,
                                                      const std::optional<std::set<GatewayId>>& peer_ids,
                                                      WallTime copy_time) {
  std::vector<RemainingGateway> gateways;
  for (const auto& [id, row] : source_progress) {
    const RemainingGateway gateway = create_remaining_gateway(id, row, peer_ids);
    if (!row.is_stopped && (gateway.was_listed || is_active_progress(row, copy_time)) &&
        !gateway.has_moved(target_progress)) {
      gateways.push_back(gateway);
    }
  }
  return gateways;
}

}  // namespace vuora
