#include "gateway/directory/fleet_member.h"

#include <nlohmann/json.hpp>

#include "core/base/parse_number.h"
#include "platform/io/address.h"

namespace vuora {
namespace {

/// The library's own conversion casts a fraction or an out-of-range number.
GatewayId parse_gateway_id(const nlohmann::ordered_json& value) {
  const auto gateway_id = value.is_number() ? parse_number<GatewayId>(value.dump()) : std::nullopt;
  if (!gateway_id) throw std::runtime_error("gateway_id must be an unsigned 32-bit integer");
  return *gateway_id;
}

}  // namespace

nlohmann::ordered_json describe_member(const FleetMember& member) {
  return {{"gateway_id", member.addresses.gateway_id},
          {"desktop_address", member.addresses.desktop_address},
          {"client_address", member.addresses.client_address},
          {"peer_address", member.peer_address}};
}

nlohmann::ordered_json describe_members(const std::vector<FleetMember>& members) {
  auto descriptions = nlohmann::ordered_json::array();
  std::ranges::transform(members, std::back_inserter(descriptions), describe_member);
  return descriptions;
}

FleetMember parse_member(const nlohmann::ordered_json& description) {
  const auto read_address = [&](const char* key) {
    std::string address = description.at(key);
    std::ignore = split_address(address);
    return address;
  };
  const GatewayId gateway_id = parse_gateway_id(description.at("gateway_id"));
  return {{gateway_id, read_address("desktop_address"), read_address("client_address")}, read_address("peer_address")};
}

std::set<GatewayId> parse_gateway_ids(std::string_view text) {
  const auto values = nlohmann::ordered_json::parse(text);
  std::set<GatewayId> ids;
  for (const auto& value : values.get_ref<const nlohmann::ordered_json::array_t&>())
    ids.insert(parse_gateway_id(value));
  return ids;
}

}  // namespace vuora
