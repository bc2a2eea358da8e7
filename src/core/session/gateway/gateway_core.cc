#include "core/session/gateway/gateway_core.h"

#include "core/session/gateway/shard_hash.h"

namespace vuora {

GatewayCore::GatewayCore(const GatewayCoreConfig& config, const AccessPolicy& policy, LedgerSink& ledger, Timestamp now)
    : uplink_(config.scheduler, config.shard_count, now),
      config_(config),
      policy_(policy),
      ledger_(ledger),
      start_time_(now),
      fleet_(config.gateway_id),
      admission_(config.handshake_budget, now) {}

std::optional<DialRefusal> GatewayCore::admit_dial(const TokenClaims& claims, DialRequest request, Timestamp now) {
  if (request.accepts_redirect) {
    std::vector<GatewayAddresses> gateways = fleet_.find_redirect(claims);
    if (!gateways.empty()) return DialRefusal{.reason = RefusalReason::redirect, .gateways = std::move(gateways)};
  }
  const std::scoped_lock lock(admission_mutex_);
  const std::optional<Duration> retry_delay = admission_.admit_handshake(claims.session_id, request.purpose, now);
  if (!retry_delay) return std::nullopt;
  return DialRefusal{.reason = RefusalReason::busy, .retry_delay = *retry_delay};
}

void GatewayCore::record_handshake_cost(Duration cost) {
  const std::scoped_lock lock(admission_mutex_);
  admission_.record_cost(cost);
}

void GatewayCore::start_drain() { is_draining_ = true; }

std::size_t GatewayCore::get_shard_index(SessionId session_id) const {
  return compute_shard_index(session_id, config_.shard_count);
}

bool GatewayCore::acquire_session_slot() {
  std::size_t count = active_session_count_;
  while (count < config_.max_sessions && !is_draining_) {
    if (active_session_count_.compare_exchange_weak(count, count + 1)) return true;
  }
  return false;
}

std::size_t GatewayCore::count_usable_slots() const {
  const std::size_t limit = std::min(config_.max_sessions, uplink_.get_session_limit());
  return limit - std::min(active_session_count_.load(), limit);
}

Availability GatewayCore::get_availability(Timestamp now, std::uint32_t weight) const {
  if (is_draining_) return Availability::draining;
  if (health_.is_degraded(now)) return Availability::degraded;
  if (count_usable_slots() == 0) return Availability::full;
  const FairShares& shares = uplink_.get_shares();
  const WireRate min_share = shares.get_sustainable_share(std::min(weight, shares.get_min_weight()));
  return min_share < kCongestedShare ? Availability::congested : Availability::available;
}

UplinkStatus GatewayCore::get_uplink_status(Timestamp now) const {
  UplinkStatus status = uplink_.get_status();
  status.health.uplink_loss_fraction = health_.estimate_uplink_loss(status.health.uplink_loss_fraction, now);
  return status;
}

GatewayLoad GatewayCore::get_coarse_load(Timestamp now) const {
  const std::size_t session_count = active_session_count_;
  return {.availability = get_availability(now),
          .session_count = round_load_count(session_count),
          .free_slot_count = round_load_count(count_usable_slots())};
}

UplinkLoad GatewayCore::get_load() const {
  const UplinkStatus status = uplink_.get_status();
  const std::size_t flow_count = status.flows.total_count;
  return {.pacing_rate = status.pacing_rate,
          .offered_rate = status.deliverable_rate,
          .share_per_weight = status.share_per_weight,
          .light_flow_count = status.flows.light_count,
          .heavy_weight = status.flows.heavy_weight,
          .min_weight = status.min_weight,
          .arriving_session_count = std::max(active_session_count_.load(), flow_count) - flow_count};
}

}  // namespace vuora
