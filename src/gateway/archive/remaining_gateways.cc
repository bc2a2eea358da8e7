#include "gateway/archive/remaining_gateways.h"

#include <algorithm>

namespace vuora {
namespace {

/// A running gateway records its progress at least every 90 s, unless it has an upload pending.
constexpr Duration kMaxActiveProgressAge = 10min;
/// From the start of the minute in which a gateway stops for a change of `archive` until it has used the new one.
constexpr Duration kMaxRestartDuration = 2min;

RemainingGateway create_remaining_gateway(GatewayId id, const UploadProgress& row, bool was_listed) {
  return {{id, row.run_number}, was_listed, row.end_minute.time_since_epoch().count()};
}

}  // namespace

bool is_active_progress(const UploadProgress& row, WallTime now) {
  return !row.is_stopped && row.end_minute >= floor_to_minute(now - kMaxActiveProgressAge);
}

bool is_copyable_progress(const UploadProgress& row) {
  // Without a row, a dump's watermarks would cover a gateway of release 0.2.0 that still writes to the source.
  return row.end_minute > Minute{} || row.run_number == 0;
}

bool RemainingGateway::has_moved(const ProgressByGateway& target_progress) const {
  const auto row = target_progress.find(run.gateway_id);
  if (row == target_progress.end()) return false;
  const UploadProgress& progress = row->second;
  return std::tuple(progress.run_number, progress.is_stopped, progress.end_minute.time_since_epoch().count()) >
         std::tuple(run.run_number, false, end_minute);
}

bool RemainingGateway::has_retired(const UploadProgress& row, WallTime now) const {
  if (!was_listed) return is_copyable_progress(row) && !is_active_progress(row, now);
  return row.is_stopped && row.end_minute <= floor_to_minute(now - kMaxRestartDuration);
}

void refresh_remaining_gateways(std::vector<RemainingGateway>& gateways, const ProgressByGateway& source_progress,
                                const ProgressByGateway& target_progress) {
  for (const auto& [id, row] : source_progress) {
    const auto known =
        std::ranges::find(gateways, id, [](const RemainingGateway& gateway) { return gateway.run.gateway_id; });
    if (known != gateways.end()) {
      const bool is_same_run = row.run_number == known->run.run_number;
      RemainingGateway current = create_remaining_gateway(id, row, known->was_listed || !is_same_run);
      // After a correction of its clock, the copy of its earlier row would pass for a move.
      if (is_same_run) current.end_minute = std::max(current.end_minute, known->end_minute);
      *known = current;
    } else if (!target_progress.contains(id) || row.run_number > target_progress.at(id).run_number) {
      gateways.push_back(create_remaining_gateway(id, row, true));
    }
  }
}

std::vector<RemainingGateway> list_remaining_gateways(const ProgressByGateway& source_progress,
                                                      const std::optional<ProgressByGateway>& target_progress,
                                                      const std::optional<std::set<GatewayId>>& peer_ids,
                                                      WallTime copy_time) {
  std::vector<RemainingGateway> gateways;
  for (const auto& [id, row] : source_progress) {
    const RemainingGateway gateway = create_remaining_gateway(id, row, !peer_ids || peer_ids->contains(id));
    const bool may_upload = !row.is_stopped && (gateway.was_listed || is_active_progress(row, copy_time));
    // refresh_remaining_gateways would add a gateway again whose row the target lacks.
    if (!target_progress || ((may_upload || !is_copyable_progress(row)) && !gateway.has_moved(*target_progress))) {
      gateways.push_back(gateway);
    }
  }
  return gateways;
}

}  // namespace vuora
