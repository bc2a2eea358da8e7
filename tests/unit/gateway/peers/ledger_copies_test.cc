// The ledger entries that a gateway sends to its peers.

#include <gtest/gtest.h>

#include "core/ledger/error_tracker.h"
#include "core/ledger/test_records.h"
#include "gateway/peers/ledger_pusher.h"
#include "gateway/peers/mirror_sender.h"
#include "platform/io/address.h"
#include "platform/io/key_file.h"
#include "support/temporary_directory.h"
#include "support/wait_until.h"

namespace vuora {
namespace {

class LedgerCopiesTest : public testing::Test {
 protected:
  struct Peer {
    std::atomic<bool> is_failing = false;
    std::atomic<int> failure_count = 0;
    std::atomic<int> request_count = 0;
    std::atomic<std::size_t> entry_count = 0;
    std::optional<PeerServer> server;

    PeerReply handle_request(const PeerRequest& request) {
      if (is_failing) {
        ++failure_count;
        return {.error = "injected failure"};
      }
      ++request_count;
      const auto* update = std::get_if<MirrorUpdate>(&request);
      entry_count += (update != nullptr ? update->entries : std::get<LedgerPush>(request).entries).size();
      return {};
    }
  };

  LedgerCopiesTest() {
    write_key_file(directory_.get_path() / "cluster.key", std::vector{generate_cluster_key(1)});
    policy_.emplace(directory_.get_path() / "cluster.key");
    std::vector<FleetMember> members;
    for (GatewayId id = 0; id < peers_.size(); ++id) {
      const PeerServer& server =
          peers_[id].server.emplace("127.0.0.1:0", id, *policy_, std::bind_front(&Peer::handle_request, &peers_[id]));
      members.push_back({{.gateway_id = id}, format_address(server.get_address())});
    }
    fleet_.set_members(members);
  }

  static std::vector<LedgerEntry> create_entries() { return {make_entry(make_gateway_record(1), RecordOrigin::live)}; }
  static std::vector<LedgerEntry> read_slot_entries(SlotStamps& /*stamps*/) { return create_entries(); }

  TemporaryDirectory directory_;
  std::optional<PolicyStore> policy_;
  std::array<Peer, 2> peers_;
  Fleet fleet_{FleetMember{{.gateway_id = 2}}};
};

TEST_F(LedgerCopiesTest, ClientRecordIsReturnedOnceItsGatewayAnswers) {
  Peer& owner = peers_[kIdentity.gateway_id];
  owner.is_failing = true;
  LedgerPusher pusher(fleet_, *policy_);
  pusher.queue_entries({{.client = make_client_record(10, 10)}});
  ASSERT_TRUE(wait_until([&] { return owner.failure_count > 0; }));
  owner.is_failing = false;
  EXPECT_TRUE(wait_until([&] { return owner.entry_count > 0; }));
  EXPECT_EQ(peers_[0].entry_count, 0);
}

TEST_F(LedgerCopiesTest, AnotherGatewayReplacesAFailedMirror) {
  std::atomic<bool> is_interrupted = false;
  const MirrorSender sender(fleet_, *policy_, read_slot_entries, [&] { is_interrupted = true; });
  ASSERT_TRUE(wait_until([&] { return peers_[0].request_count > 1 || peers_[1].request_count > 1; }));
  const std::size_t mirror_index = peers_[0].request_count > 1 ? 0 : 1;
  peers_[mirror_index].server.reset();
  EXPECT_TRUE(wait_until([&] { return peers_[1 - mirror_index].entry_count > 0; }));
  EXPECT_TRUE(wait_until([&] { return is_interrupted.load(); }));
}

TEST_F(LedgerCopiesTest, AnotherGatewayReplacesAMirrorThatLeftTheFleet) {
  const MirrorSender sender(fleet_, *policy_, read_slot_entries, [] {});
  ASSERT_TRUE(wait_until([&] { return peers_[0].request_count > 1 || peers_[1].request_count > 1; }));
  const GatewayId mirror_id = peers_[0].request_count > 1 ? 0 : 1;
  std::vector<FleetMember> members = fleet_.get_members();
  std::erase_if(members, [&](const FleetMember& member) { return member.addresses.gateway_id == mirror_id; });
  fleet_.set_members(members);
  EXPECT_TRUE(wait_until([&] { return peers_[1 - mirror_id].entry_count > 0; }));
}

TEST_F(LedgerCopiesTest, MirrorUpdateDoesNotWaitForThePreviousReply) {
  std::atomic<bool> delays_replies = false;
  const PeerServer server("127.0.0.1:0", 5, *policy_, [&](const PeerRequest&) {
    std::ignore = wait_until([&] { return !delays_replies; });
    return PeerReply{};
  });
  // A stall of this process can time out a connection, and then takes another attempt.
  EXPECT_TRUE(wait_until([&, has_succeeded = false]() mutable {
    has_succeeded = has_succeeded || ErrorTracker<std::runtime_error>().run_attempt([&] {
      const PeerConnection send_update =
          open_peer_connection({{.gateway_id = 5}, format_address(server.get_address())}, *policy_);
      send_update(MirrorUpdate{});
      delays_replies = true;
      for (int index = 0; index < 4; ++index) send_update(MirrorUpdate{});
    });
    delays_replies = false;
    return has_succeeded;
  }));
}

/// The parameters: whether the sender or the mirror loses the key, and the number of updates before that.
class MirrorKeyTest : public LedgerCopiesTest, public testing::WithParamInterface<std::tuple<bool, int>> {};

TEST_P(MirrorKeyTest, ConnectionEndsWithItsKey) {
  const bool is_sender_reloaded = std::get<0>(GetParam());
  const int update_count = std::get<1>(GetParam());
  const FleetMember mirror = fleet_.sample_peers().front();
  PolicyStore sender_policy(directory_.get_path() / "cluster.key");
  write_key_file(directory_.get_path() / "other.key", std::vector{generate_cluster_key(1)});
  PeerConnection send_update;
  ASSERT_TRUE(wait_until([&] {
    return send_update || ErrorTracker<std::runtime_error>().run_attempt([&] {
      const PeerConnection connection = open_peer_connection(mirror, sender_policy);
      for (int index = 0; index < update_count; ++index) connection(MirrorUpdate{});
      // The mirror completes handshakes in order, so this reply shows that it has completed the first.
      open_peer_connection(mirror, sender_policy)(MirrorUpdate{});
      send_update = connection;
    });
  }));
  (is_sender_reloaded ? sender_policy : *policy_).load_key_file(directory_.get_path() / "other.key");
  EXPECT_THROW(for (int index = 0; index < 100; ++index) send_update(MirrorUpdate{.entries = create_entries()}),
               std::runtime_error);
  EXPECT_EQ(peers_[0].entry_count + peers_[1].entry_count, 0);
}

INSTANTIATE_TEST_SUITE_P(Reloads, MirrorKeyTest, testing::Combine(testing::Bool(), testing::Values(0, 1)));

/// Gateways 0 and 1 share the host of gateway 2. Gateway 3 is on another.
class TwoHostLedgerCopiesTest : public LedgerCopiesTest {
 protected:
  TwoHostLedgerCopiesTest() {
    const PeerServer& server =
        remote_peer_.server.emplace("127.0.0.2:0", 3, *policy_, std::bind_front(&Peer::handle_request, &remote_peer_));
    std::vector<FleetMember> members = fleet_.sample_peers();
    members.push_back({{.gateway_id = 3}, format_address(server.get_address())});
    two_host_fleet_.set_members(members);
  }

  Peer remote_peer_;
  Fleet two_host_fleet_{FleetMember{{.gateway_id = 2}, "127.0.0.1:1"}};
};

TEST_F(TwoHostLedgerCopiesTest, OtherHostBecomesAMirrorOnceItAnswers) {
  remote_peer_.is_failing = true;
  const MirrorSender sender(two_host_fleet_, *policy_, read_slot_entries, [] {});
  ASSERT_TRUE(wait_until([&] { return peers_[0].entry_count + peers_[1].entry_count > 0; }));
  remote_peer_.is_failing = false;
  EXPECT_TRUE(wait_until([&] { return remote_peer_.entry_count > 0; }));
}

TEST_F(TwoHostLedgerCopiesTest, EachPushReachesTheOtherHost) {
  LedgerPusher pusher(two_host_fleet_, *policy_);
  for (std::size_t push_count = 1; push_count <= 20; ++push_count) {
    pusher.queue_entries(create_entries());
    ASSERT_TRUE(wait_until([&] { return remote_peer_.entry_count >= push_count; }));
  }
}

}  // namespace
}  // namespace vuora
