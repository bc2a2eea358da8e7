#include "core/session/endpoint/common/gateway_ranking.h"

#include <algorithm>

namespace vuora {
namespace {

constexpr Duration kMinBackoff = 250ms;
// At most 1 s, which bounds the time for which an end lacks a gateway that has restarted.
constexpr std::uint32_t kMaxBackoffExponent = 2;
// At most 64 s.
constexpr std::uint32_t kMaxRelaxedBackoffExponent = 8;
// The sessions that rank a new member above their standby dial it within this time.
constexpr Duration kNewMemberDialSpread = 10s;
// Former members, and members that the end knows from referrals.
constexpr std::ptrdiff_t kMaxUnrankedCount = 16;

}  // namespace

GatewayRanking::GatewayRanking(const EndpointConfig& config, Role role)
    : session_id_(config.token.claims.get_user_session_id()),
      preferred_zone_hash_(config.token.claims.preferred_zone_hash),
      role_(role),
      preferred_gateway_(config.preferred_gateway),
      jitter_generator_(mix_bits(config.seed)) {
  for (const std::string& address : config.seed_addresses) entries_.push_back({.target = {.address = address}});
  for (const GatewayAddresses& gateway : config.gateways) {
    if (gateway.gateway_id == preferred_gateway_) add_member(gateway);
  }
  set_gateways(config.gateways, Timestamp::min());
}

void GatewayRanking::set_gateways(std::span<const GatewayAddresses> gateways, Timestamp now) {
  if (gateways.empty()) return;
  ++list_count_;
  const std::vector<std::size_t> indexes = rank_gateways(session_id_, gateways, preferred_zone_hash_);
  std::uint64_t min_score = UINT64_MAX;
  for (std::size_t rank = 0; rank < indexes.size(); ++rank) {
    const GatewayAddresses& gateway = gateways[indexes[rank]];
    const Entry* known = find_entry({.gateway_id = gateway.gateway_id});
    const bool has_joined = list_count_ > 1 && (known == nullptr || !known->is_member);
    Entry& entry = add_member(gateway);
    entry.rank = rank;
    if (has_joined) entry.relaxed_retry_time = now + draw_jitter(kNewMemberDialSpread);
    min_score = std::min(min_score, compute_rendezvous_score(session_id_, gateway.gateway_id));
  }
  for (Entry& entry : entries_) {
    if (!entry.target.gateway_id || entry.list_number == list_count_) continue;
    entry.rank = kRankedGatewayCount;
    // A full list says nothing about the gateways that rank below it.
    entry.is_member = entry.is_member && indexes.size() == kRankedGatewayCount &&
                      compute_rendezvous_score(session_id_, *entry.target.gateway_id) < min_score;
  }
  sort_entries();
}

void GatewayRanking::add_referral(std::span<const GatewayAddresses> gateways, Timestamp now) {
  ++list_count_;
  for (const GatewayAddresses& gateway : gateways.first(std::min(gateways.size(), AddressRequest::kMaxGatewayCount))) {
    Entry& entry = add_member(gateway);
    entry.referral_time = now;
    clear_failures(entry.target, now);
  }
  sort_entries();
}

GatewayRanking::Entry& GatewayRanking::add_member(const GatewayAddresses& gateway) {
  Entry* known = find_entry({.gateway_id = gateway.gateway_id});
  Entry& entry = known != nullptr ? *known : entries_.emplace_back();
  entry.target = {gateway.gateway_id, role_ == Role::desktop ? gateway.desktop_address : gateway.client_address};
  entry.zone = gateway.zone;
  entry.is_member = true;
  entry.list_number = list_count_;
  return entry;
}

void GatewayRanking::set_preferred_gateway(std::optional<GatewayId> gateway_id) {
  if (gateway_id == preferred_gateway_) return;
  preferred_gateway_ = gateway_id;
  sort_entries();
}

void GatewayRanking::record_failure(const DialTarget& target, Timestamp dial_time) {
  Entry* entry = find_entry(target);
  if (entry == nullptr) return;
  const Duration backoff = kMinBackoff * (1 << std::min(entry->failure_count++, kMaxBackoffExponent));
  const Duration relaxed_backoff =
      kMinBackoff * (1 << std::min(entry->consecutive_failure_count++, kMaxRelaxedBackoffExponent));
  entry->retry_time = dial_time + backoff - draw_jitter(backoff / 2);
  entry->relaxed_retry_time = dial_time + relaxed_backoff - draw_jitter(relaxed_backoff / 2);
  if (entry->target.gateway_id) return;
  // The back-off has passed when a dial times out, so silent seeds would otherwise fill every search.
  const auto position = entries_.begin() + (entry - entries_.data());
  std::rotate(position, position + 1, entries_.end());
}

void GatewayRanking::clear_failures(const DialTarget& target, Timestamp retry_time) {
  if (Entry* entry = find_entry(target)) {
    entry->failure_count = 0;
    entry->retry_time = entry->relaxed_retry_time = retry_time;
  }
}

bool GatewayRanking::is_backing_off(const DialTarget& target, Timestamp now) const {
  return std::ranges::any_of(entries_, [&](const Entry& entry) {
    return (now < entry.retry_time || now < entry.invited_time) && entry.target.is_same_gateway(target);
  });
}

void GatewayRanking::cancel_backoff() {
  for (Entry& entry : entries_) entry.retry_time = entry.relaxed_retry_time = Timestamp::min();
}

void GatewayRanking::sort_entries() {
  // A former member cannot register again while the directory is down, although it may be the only survivor.
  // Those that left last are the most likely to return.
  const auto unranked = std::ranges::stable_partition(entries_, [this](const Entry& entry) {
    return entry.rank < kRankedGatewayCount || !entry.target.gateway_id ||
           entry.target.gateway_id == preferred_gateway_;
  });
  std::ranges::stable_sort(unranked, std::greater{}, &Entry::list_number);
  entries_.erase(std::ranges::next(unranked.begin(), kMaxUnrankedCount, entries_.end()), entries_.end());
  known_count_ =
      std::ranges::count_if(entries_, [](const Entry& entry) { return entry.target.gateway_id.has_value(); });

  std::ranges::stable_sort(entries_, {}, [this](const Entry& entry) {
    const std::optional<GatewayId> gateway_id = entry.target.gateway_id;
    return std::tuple(!gateway_id, !entry.is_member, gateway_id != preferred_gateway_, entry.rank,
                      gateway_id ? ~compute_rendezvous_score(session_id_, *gateway_id) : 0);
  });
}

Duration GatewayRanking::draw_jitter(Duration duration) {
  constexpr int kStepCount = 1'000;
  return duration * static_cast<int>(jitter_generator_() % (kStepCount + 1)) / kStepCount;
}

GatewayRanking::Entry* GatewayRanking::find_entry(const DialTarget& target) {
  const auto match =
      std::ranges::find_if(entries_, [&](const Entry& entry) { return entry.target.is_same_gateway(target); });
  return match == entries_.end() ? nullptr : &*match;
}

}  // namespace vuora
