#pragma once

// When a gateway has copied a shared archive, other gateways may still write to it. Each of them copies its later
// uploads when it moves too. For one that is lost or retired first, the gateways that have moved repeat their copy.

#include <set>

#include "gateway/archive/ledger_store.h"
#include "gateway/archive/sql_archive.h"

namespace vuora {

/// Returns the gateways that queries ask, or nothing if they are unknown. It may block.
using PeerLister = std::function<std::optional<std::set<GatewayId>>()>;

/// A gateway that had not stopped when the copy of its archive started. Its encoding is a disk format.
struct RemainingGateway {
  GatewayRun run;
  bool was_listed = false;      // Whether queries asked it, and so did not depend on the copy.
  std::int64_t end_minute = 0;  // Of its progress in the previous archive.

  /// Returns whether `target_progress` is beyond its progress in the previous archive. That is also true of a gateway
  /// whose row there was only copied from the target.
  [[nodiscard]] bool has_moved(const ProgressByGateway& target_progress) const;
  /// Returns whether queries have ceased to ask it.
  [[nodiscard]] bool is_removed(const std::optional<std::set<GatewayId>>& peer_ids) const {
    return was_listed && peer_ids && !peer_ids->contains(run.gateway_id);
  }
  /// Returns whether `row`, its progress in the previous archive, shows that it will upload nothing more.
  [[nodiscard]] bool has_retired(const UploadProgress& row, WallTime now) const;
  bool operator==(const RemainingGateway&) const = default;
};

/// Returns whether the gateway of `row` was running shortly before `now`.
[[nodiscard]] bool is_active_progress(const UploadProgress& row, WallTime now);
/// Returns whether a copy adds `row` to its target.
[[nodiscard]] bool is_copyable_progress(const UploadProgress& row);

/// Adds the gateways that have started with the previous archive since its copy, and updates the others' progress.
/// Queries may have asked an added gateway before this call, so it gets `was_listed`.
void refresh_remaining_gateways(std::vector<RemainingGateway>& gateways, const ProgressByGateway& source_progress,
                                const ProgressByGateway& target_progress);

/// `source_progress` is from `copy_time`, and has a row for each uploader other than the local gateway.
/// `target_progress` is unset if the target records none. Every gateway then remains.
[[nodiscard]] std::vector<RemainingGateway> list_remaining_gateways(
    const ProgressByGateway& source_progress, const std::optional<ProgressByGateway>& target_progress,
    const std::optional<std::set<GatewayId>>& peer_ids, WallTime copy_time);

}  // namespace vuora
