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

TEST_F(PolicyBroadcasterTest, AppliesAnEntryWithTheTimeFromAQuorumOfSynchronizedMembers) {
  const PolicyEntry entry{.subject_id = 1, .time_ns = 1};
  const PolicyEntry raised{.subject_id = 1, .time_ns = 2};
  std::atomic<bool> has_checked_quorum = false;
  std::atomic<bool> is_applied = false;
  std::atomic<int> push_count = 0;
  // Member 1 is catching up, member 2 is slow, and member 3 answers only after the entry has taken effect.
  const auto propose_entries = [&](const FleetMember& peer, const Entries&) -> PeerReply {
    const GatewayId id = peer.addresses.gateway_id;
    if (id == 1) return {};
    EXPECT_TRUE(wait_until([&] { return id == 2 ? has_checked_quorum.load() : is_applied.load(); }));
    return {.entries = {{.subject_id = 1, .time_ns = id}}, .is_synchronized = true};
  };
  const auto has_quorum = [&](std::span<const FleetMember> peers) {
    has_checked_quorum = true;
    return !peers.empty();
  };
  const auto apply_entries = [&](Entries entries, WallTime) {
    is_applied = true;
    return entries;
  };
  const auto push_entries = [&](const FleetMember&, const Entries& entries) {
    if (is_applied && entries == Entries{raised}) ++push_count;
    return Entries{};
  };
  PolicyBroadcaster broadcaster(
      fleet, push_entries, {},
      PolicyBroadcaster::EntryOrdering{propose_entries, has_quorum, [](auto...) { return WallTime{}; }, apply_entries});
  broadcaster.queue_entry(entry);
  broadcaster.wait_for_entry(entry);
  EXPECT_EQ(push_count, 3);
}

}  // namespace
}  // namespace vuora
