#include "gateway/admin/policy_replicator.h"

#include <gmock/gmock.h>

#include "platform/io/address.h"
#include "platform/io/clock.h"
#include "platform/io/key_file.h"
#include "support/temporary_directory.h"
#include "support/wait_until.h"

namespace vuora {
namespace {

class PolicyReplicatorTest : public testing::Test {
 protected:
  [[nodiscard]] std::filesystem::path create_key_file() const {
    write_key_file(directory.get_path() / "cluster.key", {generate_cluster_key(1)});
    return directory.get_path() / "cluster.key";
  }

  void start_replicator(const PeerServer& peer) {
    fleet.set_members({{{.gateway_id = 1}, format_address(peer.get_address())}});
    fleet.set_current(true);
    replicator.emplace(policy, fleet, false, directory.get_path() / "archive.sqlite", [](std::optional<SessionId>) {});
  }

  TemporaryDirectory directory;
  PolicyStore policy{create_key_file(), directory.get_path() / "policy"};
  Fleet fleet{FleetMember{{.gateway_id = 0}, "127.0.0.1:0"}};
  std::optional<PolicyReplicator> replicator;
};

TEST_F(PolicyReplicatorTest, StartingGatewayHasItsPeersAcceptanceOnceItServes) {
  const PeerServer peer("127.0.0.1:0", 1, policy, [&](const PeerRequest&) {
    return PeerReply{.digests = policy.get_digests(), .is_synchronized = true, .accepted_peer_ids = {0, 2, 3}};
  });
  start_replicator(peer);
  ASSERT_TRUE(policy.is_serving());
  EXPECT_THAT(replicator.value().handle_pull({}).accepted_peer_ids, testing::ElementsAre(2, 3));
}

TEST_F(PolicyReplicatorTest, AcceptanceCoversNoPeerThatJoinsBeforeTheNextCensus) {
  const auto add_silent_peer = [&](GatewayId gateway_id) {
    fleet.add_unregistered_peer({{.gateway_id = gateway_id}, "127.0.0.1:0"});
    fleet.remove_unregistered_peer(gateway_id, true);
  };
  // A new entry shortens the interval between the calls.
  const PolicyEntry entry{.kind = PolicyKind::session_end, .time_ns = get_wall_time().time_since_epoch().count()};
  std::atomic<bool> is_acceptance_due = false;
  const PeerServer peer("127.0.0.1:0", 1, policy, [&](const PeerRequest&) {
    // The replicator waits for this reply, so no census begins between these three steps.
    if (is_acceptance_due.exchange(false)) {
      add_silent_peer(2);
      replicator.value().end_catch_up();
      add_silent_peer(3);
    }
    return PeerReply{.digests = policy.get_digests(), .entries = {entry}, .is_synchronized = true};
  });
  start_replicator(peer);
  is_acceptance_due = true;

  std::vector<GatewayId> accepted_ids;
  EXPECT_TRUE(wait_until([&] {
    accepted_ids = replicator.value().handle_pull({}).accepted_peer_ids;
    return !accepted_ids.empty();
  }));
  EXPECT_THAT(accepted_ids, testing::ElementsAre(2));
}

}  // namespace
}  // namespace vuora
