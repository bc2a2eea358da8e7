#pragma once

// A session's order of preference among the gateways. It is part of the protocol: both ends and every gateway compute
// the same order.

#include <span>

#include "core/protocol/messages.h"

namespace vuora {

/// The length of a session's ranking, and so of a Membership, whatever the size of the fleet.
inline constexpr std::size_t kRankedGatewayCount = 16;
/// An end can afford a connection to every gateway of a fleet of this size.
inline constexpr std::size_t kMaxSmallFleetSize = 4;

/// The SplitMix64 output function.
[[nodiscard]] constexpr std::uint64_t mix_bits(std::uint64_t value) {
  value += 0x9e3779b97f4a7c15;
  value = (value ^ (value >> 30)) * 0xbf58476d1ce4e5b9;
  value = (value ^ (value >> 27)) * 0x94d049bb133111eb;
  return value ^ (value >> 31);
}

/// Returns the rendezvous hash of a session and a gateway. The session prefers the gateway with the highest.
[[nodiscard]] constexpr std::uint64_t compute_rendezvous_score(SessionId session_id, GatewayId gateway_id) {
  return mix_bits(mix_bits(session_id) + gateway_id);
}

[[nodiscard]] constexpr std::uint32_t compute_zone_hash(std::string_view zone) {
  std::uint64_t hash = 0;
  for (const char character : zone) hash = mix_bits(hash + static_cast<std::uint8_t>(character));
  return static_cast<std::uint32_t>(hash);
}

/// A gateway without a zone shares none.
[[nodiscard]] inline bool is_same_zone(std::string_view zone, std::string_view other_zone) {
  return !zone.empty() && zone == other_zone;
}

/// Returns the indexes of the kRankedGatewayCount `gateways` with the highest scores. The best of each zone come first,
/// then the second best of each, and so on. The best of a preferred zone precedes all.
[[nodiscard]] std::vector<std::size_t> rank_gateways(SessionId session_id, std::span<const GatewayAddresses> gateways,
                                                     std::optional<std::uint32_t> preferred_zone_hash = std::nullopt);

}  // namespace vuora
