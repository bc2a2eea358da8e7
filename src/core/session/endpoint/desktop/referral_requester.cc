#include "core/session/endpoint/desktop/referral_requester.h"

namespace vuora {
namespace {

// The interval of the requests is this fraction of the time for which the need has lasted, within the bounds below.
constexpr int kReferralIntervalDivisor = 8;
constexpr Duration kMinReferralInterval = 200ms;
constexpr Duration kMaxUrgentReferralInterval = 500ms;
constexpr Duration kMaxReferralInterval = 10s;
constexpr Duration kOverloadReferralInterval = 2s;
// A gateway that has failed to answer is not asked for again within this time of the dial.
constexpr Duration kFailedGatewayExclusion = 8s;
// The same for one that the session has rejected. By then the other gateways know if it is full.
constexpr Duration kRejectedGatewayExclusion = 3s;

bool is_urgent_need(ReferralNeed need) { return need != ReferralNeed::standby && need != ReferralNeed::future_slot; }

}  // namespace

void ReferralRequester::update_request(std::optional<ReferralNeed> need, const DesktopSideConnection* primary,
                                       const std::string& avoided_zone, Timestamp now) {
  const std::optional<ReferralNeed> previous_need = std::exchange(need_, need);
  if (need != previous_need) {
    need_start_time_ = now;
    has_answer_ = false;
    if (previous_need && !is_urgent_need(*previous_need)) request_time_ = Timestamp::min();
  }
  if (!need) return;
  const Duration interval = std::clamp((now - need_start_time_) / kReferralIntervalDivisor, kMinReferralInterval,
                                       is_urgent_need(*need) ? kMaxUrgentReferralInterval : kMaxReferralInterval);
  if (request_time_ > now - (connections_.get_policy().is_fleet_overloaded(now) ? kOverloadReferralInterval : interval))
    return;
  DesktopSideConnection* adviser = nullptr;
  for (DesktopSideConnection& connection : connections_) {
    if (connection.is_responsive() && !connection.is_overdue() && (adviser == nullptr || adviser == primary))
      adviser = &connection;
  }
  if (adviser == nullptr) return;
  request_time_ = now;
  adviser->send_message(ReferralRequest{*need, avoided_zone, list_excluded_gateways(now)});
}

void ReferralRequester::handle_referral(const Referral& referral, Timestamp now) {
  has_answer_ = true;
  is_answer_empty_ = referral.gateways.empty();
  if (!is_answer_empty_ && need_ != ReferralNeed::future_slot)
    connections_.get_ranking().add_referral(referral.gateways, now);
}

std::vector<GatewayId> ReferralRequester::list_excluded_gateways(Timestamp now) const {
  std::vector<GatewayId> gateway_ids;
  for (const DesktopSideConnection& connection : connections_) gateway_ids.push_back(connection.get_gateway_id());
  for (const GatewayRanking::Entry& entry : connections_.get_ranking().get_entries()) {
    const bool has_failed = entry.consecutive_failure_count > 0 && now < entry.dial_time + kFailedGatewayExclusion;
    if (entry.target.gateway_id && (has_failed || entry.rejection_time > now - kRejectedGatewayExclusion))
      gateway_ids.push_back(*entry.target.gateway_id);
  }
  return gateway_ids;
}

}  // namespace vuora
