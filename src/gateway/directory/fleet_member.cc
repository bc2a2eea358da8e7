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

bool is_valid_zone(std::string_view zone) {
  return zone.size() <= kMaxZoneSize && std::ranges::all_of(zone, [](unsigned char letter) {
           return std::isalnum(letter) != 0 || letter == '-' || letter == '_' || letter == '.';
         });
}

nlohmann::ordered_json describe_member(const FleetMember& member) {
  nlohmann::ordered_json description{{"gateway_id", member.addresses.gateway_id},
                                     {"desktop_address", member.addresses.desktop_address},
                                     {"client_address", member.addresses.client_address},
                                     {"peer_address", member.peer_address}};
  if (!member.zone.empty()) description["zone"] = member.zone;
  return description;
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
  std::string zone = description.value("zone", "");
  if (!is_valid_zone(zone)) throw std::runtime_error("zone is not a valid name");
  return {{gateway_id, read_address("desktop_address"), read_address("client_address")},
          read_address("peer_address"),
          std::move(zone)};
}

std::set<GatewayId> parse_gateway_ids(std::string_view text) {
  const auto values = nlohmann::ordered_json::parse(text);
  std::set<GatewayId> ids;
  for (const auto& value : values.get_ref<const nlohmann::ordered_json::array_t&>())
    ids.insert(parse_gateway_id(value));
  return ids;
}

}  // namespace vuora
