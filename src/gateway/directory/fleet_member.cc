#include "gateway/directory/fleet_member.h"

#include <nlohmann/json.hpp>

#include "core/base/parse_number.h"
#include "platform/io/address.h"

namespace vuora {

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
  // The library's own conversion casts a fraction or an out-of-range number.
  const std::optional<GatewayId> gateway_id = parse_number<GatewayId>(description.at("gateway_id").dump());
  if (!gateway_id) throw std::runtime_error("gateway_id must be an unsigned 32-bit integer");
  return {{*gateway_id, read_address("desktop_address"), read_address("client_address")}, read_address("peer_address")};
}

}  // namespace vuora
