#include "core/session/endpoint/gateway_ranking.h"

#include <algorithm>
#include <boost/unordered/unordered_flat_map.hpp>

namespace vuora {
namespace {

constexpr Duration kMinBackoff = 250ms;
// The longest back-off is 1 s, which bounds the time for which a restarted gateway is not a standby.
constexpr std::uint32_t kMaxBackoffExponent = 2;
// As many as one search can hold connections.
constexpr std::ptrdiff_t kMaxFormerMemberCount = 16;

// The SplitMix64 output function. It is part of the protocol: both ends must rank gateways alike.
std::uint64_t mix_bits(std::uint64_t value) {
  value += 0x9e3779b97f4a7c15;
  value = (value ^ (value >> 30)) * 0xbf58476d1ce4e5b9;
  value = (value ^ (value >> 27)) * 0x94d049bb133111eb;
  return value ^ (value >> 31);
}

}  // namespace

std::uint64_t compute_rendezvous_score(SessionId session_id, GatewayId gateway_id) {
  return mix_bits(mix_bits(session_id) + gateway_id);
}

GatewayRanking::GatewayRanking(const EndpointConfig& config, Role role)
    : session_id_(config.token.claims.session_id),
      role_(role),
      preferred_gateway_(config.preferred_gateway),
      jitter_generator_(mix_bits(config.seed)) {
  for (const std::string& address : config.seed_addresses) entries_.push_back({.target = {.address = address}});
  set_gateways(config.gateways);
}

void GatewayRanking::set_gateways(std::span<const GatewayAddresses> gateways) {
  if (gateways.empty()) return;
  ++list_count_;
  boost::unordered_flat_map<GatewayId, std::size_t> indexes(entries_.size());
  for (std::size_t index = 0; index < entries_.size(); ++index) {
    entries_[index].is_member = false;
    if (const std::optional<GatewayId> gateway_id = entries_[index].target.gateway_id) indexes[*gateway_id] = index;
  }
  for (const GatewayAddresses& gateway : gateways) {
    const auto [position, is_new] = indexes.try_emplace(gateway.gateway_id, entries_.size());
    Entry& entry = is_new ? entries_.emplace_back() : entries_[position->second];
    entry.target.gateway_id = gateway.gateway_id;
    entry.target.address = role_ == Role::desktop ? gateway.desktop_address : gateway.client_address;
    entry.is_member = true;
    entry.score = compute_rendezvous_score(session_id_, gateway.gateway_id);
    entry.list_number = list_count_;
  }
  // A former member cannot register again while the directory is down, although it may be the only survivor.
  // Those that left last are the most likely to return.
  const auto former_members = std::ranges::stable_partition(
      entries_, [](const Entry& entry) { return entry.is_member || !entry.target.gateway_id; });
  std::ranges::stable_sort(former_members, std::greater{}, &Entry::list_number);
  entries_.erase(std::ranges::next(former_members.begin(), kMaxFormerMemberCount, entries_.end()), entries_.end());
  sort_entries();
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
  const auto percent = 50 + static_cast<int>(jitter_generator_() % 51);
  entry->retry_time = dial_time + backoff * percent / 100;
  if (entry->target.gateway_id) return;
  // The back-off has passed when a dial times out, so silent seeds would otherwise fill every search.
  const auto position = entries_.begin() + (entry - entries_.data());
  std::rotate(position, position + 1, entries_.end());
}

void GatewayRanking::clear_failures(const DialTarget& target, Timestamp retry_time) {
  if (Entry* entry = find_entry(target)) {
    entry->failure_count = 0;
    entry->retry_time = retry_time;
  }
}

bool GatewayRanking::is_backing_off(const DialTarget& target, Timestamp now) const {
  return std::ranges::any_of(
      entries_, [&](const Entry& entry) { return now < entry.retry_time && entry.target.is_same_gateway(target); });
}

void GatewayRanking::cancel_backoff() {
  for (Entry& entry : entries_) entry.retry_time = Timestamp::min();
}

void GatewayRanking::sort_entries() {
  std::ranges::stable_sort(entries_, std::greater{}, [this](const Entry& entry) {
    const std::optional<GatewayId> gateway_id = entry.target.gateway_id;
    if (!gateway_id) return std::tuple(false, false, std::uint64_t{0});
    return std::tuple(entry.is_member, gateway_id == preferred_gateway_, entry.score);
  });
}

GatewayRanking::Entry* GatewayRanking::find_entry(const DialTarget& target) {
  const auto match =
      std::ranges::find_if(entries_, [&](const Entry& entry) { return entry.target.is_same_gateway(target); });
  return match == entries_.end() ? nullptr : &*match;
}

}  // namespace vuora
