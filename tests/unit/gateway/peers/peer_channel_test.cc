#include "gateway/peers/peer_channel.h"

#include <gmock/gmock.h>

#include "platform/io/address.h"
#include "platform/io/key_file.h"
#include "support/temporary_directory.h"
#include "support/wait_until.h"

namespace vuora {
namespace {

class PeerChannelTest : public testing::Test {
 protected:
  static constexpr GatewayId kServerId = 3;

  PeerChannelTest() {
    write_key_file(directory.get_path() / "cluster.key", keys);
    policy.emplace(directory.get_path() / "cluster.key");
  }

  static FleetMember create_member(GatewayId gateway_id, const SocketAddress& address) {
    return {{.gateway_id = gateway_id}, format_address(address)};
  }

  void expect_wrong_callee(const SocketAddress& address, const PeerRequest& request) {
    EXPECT_THAT([&] { call_peer(create_member(0, address), keys, request); },
                testing::ThrowsMessage<std::runtime_error>("gateway 3 answers at the peer address of gateway 0"));
    // That error would mean that gateway 0 is running.
    EXPECT_THAT([&] { call_peer(create_member(0, address), keys, request); },
                testing::Not(testing::Throws<PeerReplyError>()));
  }

  TemporaryDirectory directory;
  std::vector<ClusterKey> keys{generate_cluster_key(1)};
  std::optional<PolicyStore> policy;
};

TEST_F(PeerChannelTest, RefusesACallForAnotherGateway) {
  std::atomic<int> call_count = 0;
  const PeerServer server("127.0.0.1:0", kServerId, *policy, [&](const PeerRequest&) {
    ++call_count;
    return PeerReply{};
  });
  for (const PeerRequest& request : std::vector<PeerRequest>{PolicyCall{}, GatewayRequest{}, UploadRequest{}}) {
    expect_wrong_callee(server.get_address(), request);
  }
  EXPECT_EQ(call_count, 0);
  EXPECT_EQ(call_peer(create_member(kServerId, server.get_address()), keys, PolicyCall{}).gateway_id, kServerId);
}

TEST_F(PeerChannelTest, ReusesOneConnectionForSuccessiveCalls) {
  const PeerServer server("127.0.0.1:0", kServerId, *policy, [](const PeerRequest&) { return PeerReply{}; });
  const FleetMember peer = create_member(kServerId, server.get_address());
  for (int count = 0; count < 20; ++count) call_peer(peer, keys, GatewayRequest{});
  EXPECT_EQ(server.get_connection_count(), 1);
}

TEST_F(PeerChannelTest, ReconnectsToRestartedPeer) {
  const auto create_reply = [](const PeerRequest&) { return PeerReply{}; };
  std::optional<PeerServer> server(std::in_place, "127.0.0.1:0", kServerId, *policy, create_reply);
  const FleetMember peer = create_member(kServerId, server->get_address());
  call_peer(peer, keys, GatewayRequest{});
  server.emplace(peer.peer_address, kServerId, *policy, create_reply);
  EXPECT_NO_THROW(call_peer(peer, keys, GatewayRequest{}));
  server.reset();
  EXPECT_THROW(call_peer(peer, keys, GatewayRequest{}), std::runtime_error);
}

TEST_F(PeerChannelTest, ReusesNoConnectionWhoseKeyEitherSideHasLost) {
  const PeerServer server("127.0.0.1:0", kServerId, *policy, [](const PeerRequest&) { return PeerReply{}; });
  const FleetMember peer = create_member(kServerId, server.get_address());
  call_peer(peer, keys, GatewayRequest{});
  const std::vector<ClusterKey> new_keys{generate_cluster_key(2)};
  EXPECT_THROW(call_peer(peer, new_keys, GatewayRequest{}), std::runtime_error);
  write_key_file(directory.get_path() / "cluster.key", new_keys);
  policy->load_key_file(directory.get_path() / "cluster.key");
  EXPECT_THROW(call_peer(peer, keys, GatewayRequest{}), std::runtime_error);
}

TEST_F(PeerChannelTest, TriesEveryFileKey) {
  const PeerServer server("127.0.0.1:0", kServerId, *policy, [](const PeerRequest&) { return PeerReply{}; });
  const FleetMember peer = create_member(kServerId, server.get_address());
  std::vector<ClusterKey> caller_keys{generate_cluster_key(2), generate_cluster_key(1)};
  EXPECT_THROW(call_peer(peer, caller_keys, PolicyCall{}), std::runtime_error);
  caller_keys.push_back(keys.front());
  EXPECT_NO_THROW(call_peer(peer, caller_keys, PolicyCall{}));
}

TEST_F(PeerChannelTest, AnswersWhileAnotherCallIsBlocked) {
  std::atomic<bool> has_push_arrived = false;
  std::atomic<bool> has_pull_ended = false;
  const PeerServer server("127.0.0.1:0", kServerId, *policy, [&](const PeerRequest& request) {
    if (std::holds_alternative<PolicyCall>(request)) {
      has_push_arrived = true;
      EXPECT_TRUE(wait_until([&] { return has_pull_ended.load(); }));
    }
    return PeerReply{};
  });
  const FleetMember peer = create_member(kServerId, server.get_address());
  const auto push = std::async(std::launch::async, [&] { call_peer(peer, keys, PolicyCall{}); });
  ASSERT_TRUE(wait_until([&] { return has_push_arrived.load(); }));
  EXPECT_NO_THROW(call_peer(peer, keys, GatewayRequest{}));
  has_pull_ended = true;
}

}  // namespace
}  // namespace vuora
