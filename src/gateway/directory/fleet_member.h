#pragma once

#include <nlohmann/json_fwd.hpp>
#include <set>
#include <string_view>

#include "core/protocol/messages.h"

namespace vuora {

/// The advertised addresses of one gateway.
struct FleetMember {
  GatewayAddresses addresses;
  std::string peer_address;  // host:port, TCP, for other gateways.
  std::string zone{};        // Empty if the gateway has none.

  bool operator==(const FleetMember&) const = default;
};

inline constexpr std::size_t kMaxZoneSize = 63;

/// Returns whether `zone` has at most kMaxZoneSize letters, digits, hyphens, underscores and periods.
[[nodiscard]] bool is_valid_zone(std::string_view zone);

// The JSON form is the same in etcd, in the cache and in the admin API.
[[nodiscard]] nlohmann::ordered_json describe_member(const FleetMember& member);
[[nodiscard]] nlohmann::ordered_json describe_members(const std::vector<FleetMember>& members);
/// Throws std::exception if a field is missing or an address is not host:port.
[[nodiscard]] FleetMember parse_member(const nlohmann::ordered_json& description);
/// Throws std::exception unless `text` is a JSON array of gateway ids.
[[nodiscard]] std::set<GatewayId> parse_gateway_ids(std::string_view text);

}  // namespace vuora
