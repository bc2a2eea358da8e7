#include "gateway/admin/policy_broadcaster.h"

#include <gmock/gmock.h>

#include "support/wait_until.h"

namespace vuora {
namespace {

class PolicyBroadcasterTest : public testing::Test {
 protected:
  using Entries = std::vector<PolicyEntry>;

  PolicyBroadcasterTest() { fleet.set_members({{{.gateway_id = 1}}, {{.gateway_id = 2}}, {{.gateway_id = 3}}}); }

  Fleet fleet{FleetMember{}};
};

TEST_F(PolicyBroadcasterTest, FinishesARoundWhileAnEarlierOneIsBlocked) {
  const PolicyEntry first{.subject_id = 1};
  const PolicyEntry second{.subject_id = 2};
  std::atomic<bool> is_blocked = false;
  const auto push_entries = [&](const FleetMember& peer, const Entries& entries) {
    if (peer.addresses.gateway_id == 1 && entries.front() == first) {
      is_blocked = true;
      EXPECT_TRUE(wait_until([&] { return !is_blocked; }));
    }
    return Entries{};
  };
  PolicyBroadcaster broadcaster(fleet, push_entries, {});
  broadcaster.queue_entry(first);
  ASSERT_TRUE(wait_until([&] { return is_blocked.load(); }));
  broadcaster.queue_entry(second);
  broadcaster.wait_for_entry(second);
  const auto first_wait = std::async(std::launch::async, [&] { broadcaster.wait_for_entry(first); });
  EXPECT_EQ(first_wait.wait_for(20ms), std::future_status::timeout);
  is_blocked = false;
}

TEST_F(PolicyBroadcasterTest, SendsRaisedEntriesToTheMembersThatAnswered) {
  const PolicyEntry entry{.subject_id = 1, .time_ns = 1};
  const PolicyEntry raised{.subject_id = 1, .time_ns = 2};
  std::array<Entries, 4> received;  // By gateway id.
  const auto push_entries = [&](const FleetMember& peer, const Entries& entries) {
    received.at(peer.addresses.gateway_id).push_back(entries.at(0));
    if (peer.addresses.gateway_id == 3) throw std::runtime_error("the call timed out");
    return peer.addresses.gateway_id == 1 ? Entries{raised} : Entries{};
  };
  PolicyBroadcaster broadcaster(fleet, push_entries,
                                [&](std::span<const PolicyEntry> entries) { received[0].push_back(entries.front()); });
  broadcaster.queue_entry(entry);
  broadcaster.wait_for_entry(entry);
  EXPECT_THAT(received,
              testing::ElementsAre(Entries{raised}, Entries{entry, raised}, Entries{entry, raised}, Entries{entry}));
}

}  // namespace
}  // namespace vuora
