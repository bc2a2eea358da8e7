#include "core/session/gateway/gateway_core.h"

#include <xxhash.h>

#include "core/protocol/codec.h"

namespace vuora {
namespace {

/// The lowest rate at which a desktop is usable.
constexpr WireRate kCongestedShare = WireRate::from_mbps(4);
/// Longer than a keyframe storm after a failover, which moving sessions would only prolong.
constexpr Duration kOverloadTimeout = 5s;
/// Longer than the demand estimate takes to reflect the previous move.
constexpr Duration kOverloadMoveInterval = 300ms;

}  // namespace

GatewayCore::GatewayCore(const GatewayCoreConfig& config, const AccessPolicy& policy, LedgerSink& ledger, Timestamp now)
    : uplink_(config.scheduler, config.shard_count, now),
      config_(config),
      policy_(policy),
      ledger_(ledger),
      next_overload_move_time_(now + kOverloadTimeout) {}

void GatewayCore::set_membership(std::vector<GatewayAddresses> gateways) {
  if (gateways.empty()) return;
  std::ranges::sort(gateways, {}, &GatewayAddresses::gateway_id);
  ByteVector encoding;
  encode_value(gateways, encoding);
  const std::scoped_lock lock(membership_mutex_);
  gateways_ = std::move(gateways);
  membership_digest_ = XXH3_64bits(encoding.data(), encoding.size());
}

Membership GatewayCore::get_membership(Role role) const {
  const std::scoped_lock lock(membership_mutex_);
  Membership membership{.digest = membership_digest_, .gateways = gateways_};
  if (role == Role::client) {
    for (GatewayAddresses& gateway : membership.gateways) gateway.desktop_address.clear();
  }
  return membership;
}

void GatewayCore::start_drain() { is_draining_ = true; }

std::size_t GatewayCore::get_shard_index(SessionId session_id) const {
  const auto folded_id = static_cast<std::uint32_t>(session_id ^ (session_id >> 32));
  return ((folded_id * kShardHashMultiplier) >> kShardHashShift) % config_.shard_count;
}

bool GatewayCore::acquire_session_slot() {
  std::size_t count = active_session_count_;
  while (count < config_.max_sessions && !is_draining_) {
    if (active_session_count_.compare_exchange_weak(count, count + 1)) return true;
  }
  return false;
}

Availability GatewayCore::get_availability() const {
  if (is_draining_) return Availability::draining;
  if (active_session_count_ >= config_.max_sessions) return Availability::full;
  return uplink_.get_fair_share(1) < kCongestedShare ? Availability::congested : Availability::available;
}

bool GatewayCore::acquire_overload_move(Timestamp now) {
  if (uplink_.get_fair_share(1) >= kCongestedShare) {
    next_overload_move_time_ = now + kOverloadTimeout;
    return false;
  }
  Timestamp move_time = next_overload_move_time_;
  return now >= move_time && next_overload_move_time_.compare_exchange_strong(move_time, now + kOverloadMoveInterval);
}

}  // namespace vuora
