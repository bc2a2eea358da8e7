#include "gateway/admin/peer_channel.h"

#include <gmock/gmock.h>
#include <poll.h>

#include "core/protocol/codec.h"
#include "platform/io/address.h"
#include "platform/io/key_file.h"
#include "platform/io/record_stream.h"
#include "platform/io/tcp_socket.h"
#include "support/temporary_directory.h"
#include "support/wait_until.h"

namespace vuora {
namespace {

class PeerChannelTest : public testing::Test {
 protected:
  static constexpr GatewayId kServerId = 3;

  PeerChannelTest() {
    write_key_file(directory.get_path() / "cluster.key", keys);
    policy.emplace(directory.get_path() / "cluster.key", directory.get_path() / "policy");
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
  for (const PeerRequest& request :
       std::vector<PeerRequest>{PolicyPush{}, PolicyPull{}, GatewayRequest{}, LedgerRequest{}}) {
    expect_wrong_callee(server.get_address(), request);
  }
  EXPECT_EQ(call_count, 0);
  EXPECT_EQ(call_peer(create_member(kServerId, server.get_address()), keys, PolicyPush{}).gateway_id, kServerId);
}

TEST_F(PeerChannelTest, VerifiesTheIdOfRelease020) {
  struct LegacyReply {
    std::string error;
    std::string json = R"({"gateway_id":3})";
    bool has_digests = false;
    std::vector<int> entries;
    std::vector<int> ledger_entries;
    bool is_synchronized = true;
    bool has_previous_peer_ids = false;
  };
  std::atomic<int> drain_count = 0;
  const auto find_key = [&](std::uint32_t key_id) {
    return ClusterKey{key_id, derive_secret(keys.front().secret, "vuora peer", {})};
  };
  const TlsAcceptor server(resolve_address("127.0.0.1:0"), Role::client, find_key, [&](AcceptedConnection connection) {
    BufferPool pool;
    RecordStream stream(std::move(connection.socket), connection.secrets.stream, 4'096, pool);
    ASSERT_TRUE(wait_for_socket(stream.get_socket(), POLLIN, get_monotonic_time() + kTestTimeout));
    ByteVector scratch(4'096);
    stream.receive_records(scratch, [&](StreamRecord record) {
      const PeerRequest request = Decoder(record.body.get_bytes()).decode_value<PeerRequest>().value();
      const auto* gateway_request = std::get_if<GatewayRequest>(&request);
      if (gateway_request != nullptr && gateway_request->operation == GatewayOperation::start_drain) ++drain_count;
    });
    stream.queue_message(Encoder().encode_message(LegacyReply{}));
    stream.flush_output();
  });
  EXPECT_TRUE(call_peer(create_member(kServerId, server.get_address()), keys, PolicyPull{}).is_synchronized);
  expect_wrong_callee(server.get_address(), LedgerRequest{});
  expect_wrong_callee(server.get_address(), GatewayRequest{GatewayOperation::start_drain});
  EXPECT_EQ(drain_count, 0);
}

TEST_F(PeerChannelTest, TriesEveryFileKey) {
  const PeerServer server("127.0.0.1:0", kServerId, *policy, [](const PeerRequest&) { return PeerReply{}; });
  const FleetMember peer = create_member(kServerId, server.get_address());
  std::vector<ClusterKey> caller_keys{generate_cluster_key(2), generate_cluster_key(1)};
  EXPECT_THROW(call_peer(peer, caller_keys, PolicyPush{}), std::runtime_error);
  caller_keys.push_back(keys.front());
  EXPECT_NO_THROW(call_peer(peer, caller_keys, PolicyPush{}));
}

TEST_F(PeerChannelTest, AnswersWhileAnotherCallIsBlocked) {
  std::atomic<bool> has_push_arrived = false;
  std::atomic<bool> has_pull_ended = false;
  const PeerServer server("127.0.0.1:0", kServerId, *policy, [&](const PeerRequest& request) {
    if (std::holds_alternative<PolicyPush>(request)) {
      has_push_arrived = true;
      EXPECT_TRUE(wait_until([&] { return has_pull_ended.load(); }));
    }
    return PeerReply{};
  });
  const FleetMember peer = create_member(kServerId, server.get_address());
  const auto push = std::async(std::launch::async, [&] { call_peer(peer, keys, PolicyPush{}); });
  ASSERT_TRUE(wait_until([&] { return has_push_arrived.load(); }));
  EXPECT_NO_THROW(call_peer(peer, keys, PolicyPull{}));
  has_pull_ended = true;
}

}  // namespace
}  // namespace vuora
