#include "gateway/directory/fleet_member.h"

#include <gtest/gtest.h>

#include <nlohmann/json.hpp>

namespace vuora {
namespace {

TEST(FleetMemberTest, RefusesGatewayIdThatIsNoUnsigned32BitInteger) {
  const FleetMember member{{4'294'967'295, "host:1", "host:2"}, "host:3"};
  nlohmann::ordered_json description = describe_member(member);
  EXPECT_EQ(parse_member(description), member);
  for (const char* gateway_id : {"4294967296", "-1", "1.5", "6e71"}) {
    description["gateway_id"] = nlohmann::ordered_json::parse(gateway_id);
    EXPECT_THROW(std::ignore = parse_member(description), std::runtime_error) << gateway_id;
  }
}

TEST(FleetMemberTest, ParsesOnlyAnArrayOfGatewayIds) {
  EXPECT_EQ(parse_gateway_ids("[3, 0]"), (std::set<GatewayId>{0, 3}));
  for (const char* text : {"[4294967296]", "[-1]", "[1.5]", "[6e71]", "[[1]]", "1", "null"}) {
    EXPECT_THROW(std::ignore = parse_gateway_ids(text), std::exception) << text;
  }
}

}  // namespace
}  // namespace vuora
