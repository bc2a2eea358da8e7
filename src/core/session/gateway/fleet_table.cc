#include "core/session/gateway/fleet_table.h"

#include <xxhash.h>

#include <cmath>
#include <numeric>

#include "core/protocol/codec.h"
#include "core/protocol/rendezvous.h"

namespace vuora {
namespace {

/// A primary and a standby.
constexpr std::size_t kRedirectGatewayCount = 2;
/// The second one covers a load that has changed since it was spread.
constexpr std::size_t kReferredGatewayCount = 2;
/// A standby takes no slot, so only the ranking keeps the standbys of a full fleet from gathering at one free slot.
constexpr std::size_t kStandbyCandidateCount = 4;
/// In each second, the gateways together refer this many sessions for each free slot, and each refers one more.
constexpr double kReferralsPerFreeSlot = 3;
/// For a gateway that knows no other's load.
constexpr std::uint32_t kAssumedFreeSlotCount = 16;

}  // namespace

void FleetTable::set_entries(std::vector<FleetEntry> entries) {
  if (entries.empty()) return;
  std::ranges::sort(entries, {}, [](const FleetEntry& entry) { return entry.addresses.gateway_id; });
  std::vector<GatewayAddresses> gateways;
  std::vector<std::optional<GatewayLoad>> loads;
  bool has_peer_load = false;
  double free_slot_count = 0;
  for (FleetEntry& entry : entries) {
    has_peer_load = has_peer_load || (entry.load && entry.addresses.gateway_id != own_id_);
    if (entry.load && entry.load->availability != Availability::draining)
      free_slot_count += entry.load->free_slot_count;
    gateways.emplace_back(std::move(entry.addresses)).zone = std::move(entry.zone);
    loads.push_back(entry.load);
  }
  const double mean_free_slot_count =
      has_peer_load ? free_slot_count / static_cast<double>(entries.size()) : kAssumedFreeSlotCount;
  const FleetCounts counts = summarize_counts(loads);

  const std::scoped_lock lock(mutex_);
  if (gateways != gateways_) {
    gateways_.swap(gateways);
    ++member_version_;
  }
  loads_.swap(loads);
  counts_ = counts;
  has_peer_load_ = has_peer_load;
  referral_rate_ = 1 + (kReferralsPerFreeSlot * mean_free_slot_count);
}

FleetCounts FleetTable::get_counts() const {
  const std::scoped_lock lock(mutex_);
  return counts_;
}

Membership FleetTable::create_membership(const TokenClaims& claims) const {
  Membership membership;
  {
    const std::scoped_lock lock(mutex_);
    for (const std::size_t index : rank_gateways(claims.get_user_session_id(), gateways_, claims.preferred_zone_hash))
      membership.gateways.push_back(get_addresses(index, claims.role));
  }
  ByteVector encoding;
  encode_value(membership.gateways, encoding);
  membership.digest = XXH3_64bits(encoding.data(), encoding.size());
  return membership;
}

std::vector<GatewayAddresses> FleetTable::find_redirect(const TokenClaims& claims) const {
  const std::scoped_lock lock(mutex_);
  std::vector<GatewayAddresses> gateways;
  for (const std::size_t index : rank_gateways(claims.get_user_session_id(), gateways_, claims.preferred_zone_hash)) {
    if (gateways_[index].gateway_id == own_id_) return {};
    gateways.push_back(get_addresses(index, claims.role));
    if (gateways.size() == kRedirectGatewayCount) return gateways;
  }
  return {};
}

Referral FleetTable::find_addresses(const AddressRequest& request) const {
  const std::scoped_lock lock(mutex_);
  Referral referral;
  for (const GatewayId gateway_id : request.gateway_ids) {
    const auto match = std::ranges::lower_bound(gateways_, gateway_id, {}, &GatewayAddresses::gateway_id);
    if (match == gateways_.end() || match->gateway_id != gateway_id) continue;
    referral.gateways.push_back(get_addresses(match - gateways_.begin(), Role::client));
    if (referral.gateways.size() == AddressRequest::kMaxGatewayCount) break;
  }
  return referral;
}

Referral FleetTable::refer_session(const TokenClaims& claims, const ReferralRequest& request, Timestamp now) {
  const std::span excluded_ids(request.excluded_ids.data(),
                               std::min(request.excluded_ids.size(), ReferralRequest::kMaxExcludedCount));
  const bool is_for_standby = request.need == ReferralNeed::standby;
  const std::scoped_lock lock(mutex_);
  std::vector<std::size_t> indexes;
  if (is_for_standby) {
    indexes = rank_gateways(claims.get_user_session_id(), gateways_, claims.preferred_zone_hash);
    indexes.resize(std::min(indexes.size(), kStandbyCandidateCount));
  } else {
    indexes.resize(gateways_.size());
    std::iota(indexes.begin(), indexes.end(), 0);
  }

  // The lowest come first. The least of exponential variates is each one's with a probability in proportion to its
  // rate.
  std::vector<std::tuple<bool, bool, double, std::size_t>> candidates;
  const std::uint64_t draw_seed = mix_bits(claims.session_id) + ++draw_count_;
  for (const std::size_t index : indexes) {
    const GatewayAddresses& gateway = gateways_[index];
    const double room = compute_room(index, request.need);
    if (room <= 0 || gateway.gateway_id == own_id_ || std::ranges::count(excluded_ids, gateway.gateway_id) > 0)
      continue;
    const double fraction =
        std::ldexp(static_cast<double>(compute_rendezvous_score(draw_seed, gateway.gateway_id) | 1U), -64);
    candidates.emplace_back(is_same_zone(gateway.zone, request.avoided_zone),
                            loads_[index].value_or(GatewayLoad{}).availability != Availability::available,
                            -std::log(fraction) / room, index);
  }
  const bool takes_slot = !is_for_standby && request.need != ReferralNeed::future_slot;
  if (candidates.empty() || (takes_slot && !acquire_referral(now))) return {};
  const auto referred_end = std::ranges::next(
      candidates.begin(), request.need == ReferralNeed::slot ? kReferredGatewayCount : 1, candidates.end());
  std::ranges::partial_sort(candidates, referred_end);
  Referral referral;
  for (const auto& candidate : std::span(candidates.begin(), referred_end))
    referral.gateways.push_back(gateways_[std::get<std::size_t>(candidate)]);
  return referral;
}

GatewayAddresses FleetTable::get_addresses(std::size_t index, Role role) const {
  GatewayAddresses addresses = gateways_[index];
  if (role == Role::client) addresses.desktop_address.clear();
  return addresses;
}

double FleetTable::compute_room(std::size_t index, ReferralNeed need) const {
  const std::optional<GatewayLoad>& load = loads_[index];
  // While other loads arrive, a gateway without one has probably failed.
  if (!load) return has_peer_load_ ? 0 : kAssumedFreeSlotCount;
  if (need == ReferralNeed::slot || need == ReferralNeed::future_slot)
    return load->availability == Availability::draining ? 0 : load->free_slot_count;
  if (load->availability != Availability::available) return 0;
  if (need != ReferralNeed::fewer_sessions) return load->free_slot_count;
  return counts_.is_among_emptiest(load->session_count) ? counts_.mean_count - load->session_count : 0;
}

bool FleetTable::acquire_referral(Timestamp now) {
  const Duration interval = std::max(now - std::exchange(referral_time_, now).value_or(now - 1s), Duration{});
  referral_credit_ = std::min(referral_credit_ + (referral_rate_ * to_seconds(interval)), referral_rate_);
  if (referral_credit_ < 1) return false;
  --referral_credit_;
  return true;
}

}  // namespace vuora
