#include "gateway/directory/membership_view.h"

#include <gmock/gmock.h>

namespace vuora {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

constexpr Duration kGracePeriod = MembershipView::kRegistrationGracePeriod;

FleetMember create_member(GatewayId id, const std::string& host = "host") {
  return {{id, host + ":1", host + ":2"}, host + ":3"};
}

MemberChanges create_listing(std::initializer_list<GatewayId> ids) {
  MemberChanges listing;
  for (const GatewayId id : ids) listing[id] = create_member(id);
  return listing;
}

class MembershipViewTest : public testing::Test {
 protected:
  void SetUp() override {
    view.apply_listing(create_listing({0, 1, 2}), now);
    ASSERT_THAT(poll_ids_after(1min), ElementsAre(0, 1, 2));
  }

  /// Returns no id if the list has not changed.
  std::vector<GatewayId> poll_ids_after(Duration delay) {
    now += delay;
    std::vector<GatewayId> ids;
    for (const auto& member : view.poll_members(now).value_or(std::vector<FleetMember>())) {
      ids.push_back(member.addresses.gateway_id);
    }
    return ids;
  }

  Timestamp now;
  MembershipView view{create_member(0), {}};
};

TEST_F(MembershipViewTest, AppliesJoinsLeavesAndNewAddressesAtOnce) {
  view.apply_changes({{1, std::nullopt}, {3, create_member(3)}}, now);
  EXPECT_THAT(poll_ids_after(0s), ElementsAre(0, 2, 3));
  view.apply_changes({{3, create_member(3)}}, now);
  EXPECT_THAT(poll_ids_after(0s), IsEmpty());
  view.apply_changes({{3, create_member(3, "other")}}, now);
  EXPECT_EQ(view.poll_members(now).value().back(), create_member(3, "other"));
}

TEST_F(MembershipViewTest, KeepsTheListWhileTheDirectoryIsEmpty) {
  view.apply_changes({{0, std::nullopt}, {1, std::nullopt}, {2, std::nullopt}}, now);
  EXPECT_THAT(poll_ids_after(24h), IsEmpty());
  view.apply_listing({}, now);
  EXPECT_THAT(poll_ids_after(24h), IsEmpty());
}

TEST_F(MembershipViewTest, RemovesOnlyGatewaysThatDoNotRegisterAgain) {
  view.apply_listing(create_listing({0}), now);
  EXPECT_THAT(poll_ids_after(kGracePeriod - 1ms), IsEmpty());
  view.apply_changes(create_listing({2}), now);
  EXPECT_THAT(poll_ids_after(1ms), ElementsAre(0, 2));
}

TEST_F(MembershipViewTest, DefersDeletionsThatArriveWithANewLocalRegistration) {
  view.apply_changes({{0, create_member(0)}, {1, std::nullopt}, {2, std::nullopt}}, now);
  EXPECT_THAT(poll_ids_after(kGracePeriod - 1ms), IsEmpty());
  view.apply_changes(create_listing({2}), now);
  EXPECT_THAT(poll_ids_after(1ms), ElementsAre(0, 2));
}

TEST_F(MembershipViewTest, PublishesCachedMembersButNotTheLocalGatewayAlone) {
  view = MembershipView(create_member(0), {});
  EXPECT_THAT(poll_ids_after(1h), IsEmpty());
  view = MembershipView(create_member(0), {create_member(5), create_member(0, "stale")});
  EXPECT_THAT(view.poll_members(now).value(), ElementsAre(create_member(0), create_member(5)));
}

TEST_F(MembershipViewTest, KeepsAStaticMemberUntilItHasRegisteredAndLeft) {
  view = MembershipView(create_member(0), {create_member(1), create_member(2)}, {create_member(1)});
  view.apply_listing(create_listing({0}), now);
  EXPECT_THAT(poll_ids_after(1h), ElementsAre(0, 1));
  view.apply_changes(create_listing({1}), now);
  view.apply_listing(create_listing({0}), now);
  EXPECT_THAT(poll_ids_after(1h), ElementsAre(0));
}

TEST_F(MembershipViewTest, AppliesANewStaticListToUnregisteredGateways) {
  view.set_static_members({create_member(2, "old"), create_member(3), create_member(4)});
  EXPECT_THAT(poll_ids_after(1min), ElementsAre(0, 1, 2, 3, 4));
  EXPECT_EQ(view.list_members().at(2), create_member(2));
  view.apply_changes({{2, std::nullopt}}, now);
  view.set_static_members({create_member(2, "old"), create_member(4, "moved")});
  EXPECT_THAT(poll_ids_after(1min), ElementsAre(0, 1, 4));
  EXPECT_EQ(view.list_members().back(), create_member(4, "moved"));
}

}  // namespace
}  // namespace vuora
