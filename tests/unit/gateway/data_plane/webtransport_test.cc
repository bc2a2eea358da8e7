// Browsers' QUIC connections to a data plane on loopback.

#include <gtest/gtest.h>

#include "core/transport/path_receiver.h"
#include "gateway/data_plane/data_plane.h"
#include "gateway/webtransport/webtransport_shard.h"
#include "platform/io/tcp_socket.h"
#include "support/gateway_fakes.h"
#include "support/quic_client.h"
#include "support/raw_endpoint.h"

namespace vuora {
namespace {

/// A QuicClient on a socket of its own.
class QuicPeer {
 public:
  explicit QuicPeer(const SocketAddress& gateway_address) : gateway_address_(gateway_address) {}

  /// Sends `datagram` once the session is open, and reads what has arrived.
  void exchange_packets(ByteVector datagram) {
    if (!datagram.empty()) client.unsent_datagrams = {std::move(datagram)};
    for (const ByteVector& packet : client.write_packets(get_monotonic_time())) {
      OutgoingSegments segments{packet, packet.size(), gateway_address_};
      UdpSender().send_batch(socket_.get(), {&segments, 1});
    }
    receive_packets();
  }

  void receive_packets() {
    for (const ReceivedSegments& packet : receiver_.receive_batch(socket_.get())) {
      EXPECT_EQ(packet.source, gateway_address_);
      received += {1, compute_wire_size(packet.bytes.size(), IpVersion::v4)};
      client.read_packet(packet.bytes, get_monotonic_time());
    }
  }

  /// Changes the source port as a NAT does, or changes it back.
  void swap_socket() { std::swap(socket_, other_socket_); }

  QuicClient client{get_monotonic_time()};
  Traffic received;

 private:
  SocketAddress gateway_address_;
  FileDescriptor socket_ = open_udp_socket(resolve_address("127.0.0.1:0"), {.enable_gro = false});
  FileDescriptor other_socket_ = open_udp_socket(resolve_address("127.0.0.1:0"), {.enable_gro = false});
  UdpReceiver receiver_{64, 2'048};
};

/// A client's stream, and the key of its datagrams.
struct BrowserPeer {
  BrowserPeer(const SocketAddress& address, SessionId session_id)
      : stream(address, FakePolicy::create_token(session_id, Role::client)),
        sealer(session_id, stream.get_datagram_secret()) {
    stream.send_messages(Hello{});
  }

  ByteVector seal_datagram() {
    ByteVector datagram(kClientOverhead);
    sealer.seal_datagram(DatagramType::client_messages, {}, datagram);
    return datagram;
  }

  /// Returns whether the gateway has answered over `quic`.
  bool bind_connection(QuicPeer& quic) {
    return wait_until([&] {
      // A gateway stops sending once a datagram's count has had no receipt for kMaxUnreplicatedAge.
      stream.send_client_message(CheckpointReceipt{std::numeric_limits<std::int64_t>::max()});
      quic.exchange_packets(quic.client.received_datagrams.empty() ? seal_datagram() : ByteVector{});
      return !quic.client.received_datagrams.empty();
    });
  }

  RawEndpoint stream;
  DatagramSealer sealer;
};

class WebTransportTest : public testing::Test {
 protected:
  void start_gateway(const std::string& client_host = "127.0.0.1") {
    {
      const FileDescriptor desktop_listener = open_tcp_listener(resolve_address("127.0.0.1:0"));
      config_.desktop_bind_address = get_local_address(desktop_listener.get());
      config_.client_bind_address = get_local_address(open_tcp_listener(resolve_address(client_host + ":0")).get());
    }
    config_.core.shard_count = 4;
    gateway_ = std::make_unique<DataPlane>(config_, policy_, ledger_);
    address_ = {.ip = {127, 0, 0, static_cast<std::uint8_t>(client_host == "127.0.0.1" ? 1 : 2)},
                .port = config_.client_bind_address.port};
  }

  Traffic read_recorded_traffic(SessionId session_id) {
    const std::vector<SessionStatus> sessions = gateway_->get_status().sessions;
    const auto session = std::ranges::find(sessions, session_id, &SessionStatus::session_id);
    if (session == sessions.end()) return {};
    const GatewayRecord& record = session->gateway_record;
    return record.transport.sent + record.quic_control.value.value_or(QuicControlCounters{}).sent;
  }

  FakePolicy policy_;
  FakeLedger ledger_;
  DataPlaneConfig config_;
  std::unique_ptr<DataPlane> gateway_;
  SocketAddress address_;
};

TEST_F(WebTransportTest, EachWorkerGetsItsSessionsConnectionAndRecordsEveryPacket) {
  for (const char* host : {"127.0.0.1", "0.0.0.0", "[::]"}) {
    SCOPED_TRACE(host);
    start_gateway(host);
    for (SessionId session_id = 1; session_id <= 4; ++session_id) {
      BrowserPeer browser(address_, session_id);
      QuicPeer quic(address_);
      ASSERT_TRUE(browser.bind_connection(quic));
      EXPECT_EQ(load_header<GatewayHeader>(quic.client.received_datagrams[0]).get_type(), DatagramType::challenge);
      EXPECT_TRUE(wait_until([&] {
        quic.receive_packets();
        return read_recorded_traffic(session_id) == quic.received;
      }));
    }
  }
}

TEST_F(WebTransportTest, ChallengeFollowsAPeerToANewAddressAndBack) {
  start_gateway();
  BrowserPeer browser(address_, 1);
  QuicPeer quic(address_);
  for (int count = 0; count < 4; ++count) {
    ASSERT_TRUE(browser.bind_connection(quic));
    quic.client.received_datagrams.clear();
    quic.swap_socket();
  }
}

TEST_F(WebTransportTest, ForgedDatagramIsRejectedAndGetsNoAnswer) {
  start_gateway();
  BrowserPeer browser(address_, 1);
  ASSERT_TRUE(wait_until([&] { return ledger_.slot_count == 1; }));
  QuicPeer stranger(address_);
  EXPECT_TRUE(wait_until([&] {
    ByteVector datagram = browser.seal_datagram();
    datagram.back() ^= 1;
    stranger.exchange_packets(datagram);
    return gateway_->get_status().counters.rejection_counts[Rejection::invalid_datagram] > 0;
  }));
  EXPECT_EQ(read_recorded_traffic(1), Traffic{});
  EXPECT_TRUE(stranger.client.received_datagrams.empty());
}

TEST_F(WebTransportTest, SessionKeepsOnlyItsMostRecentlyUsedConnections) {
  start_gateway();
  BrowserPeer browser(address_, 1);
  std::deque<QuicPeer> connections;
  while (connections.size() <= WebTransportShard::kMaxSessionConnectionCount)
    ASSERT_TRUE(browser.bind_connection(connections.emplace_back(address_)));
  const auto count_unknown = [&] {
    return gateway_->get_status().counters.rejection_counts[Rejection::unknown_session];
  };
  const std::uint64_t initial_count = count_unknown();
  connections.front().exchange_packets(browser.seal_datagram());
  EXPECT_TRUE(wait_until([&] { return count_unknown() > initial_count; }));
}

TEST(QuicRouterTest, GatewayWithoutCertificateTakesFirstPacketsOnlyFromLoopbackAndOnlyABoundedNumber) {
  QuicRouter router(2, false);
  const ByteVector initial = QuicClient({}).write_packets({}).at(0);
  const SocketAddress loopback = resolve_address("127.0.0.1:1");
  EXPECT_FALSE(router.route_packet({initial, {.ip = {192, 0, 2, 1}}}, {}, 0));
  EXPECT_FALSE(router.route_packet({ByteVector(1'200, 0x40), loopback}, {}, 0));
  int count = 0;
  while (count < 10'000 && router.route_packet({initial, loopback}, {}, 0) == QuicRouter::kAcceptor) ++count;
  EXPECT_EQ(count, 1'024);
}

TEST(QuicRouterTest, RefusesWhatExceedsAConnectionsRateAndCountsAFullInbox) {
  QuicRouter router(2, true);
  const ByteVector packet(40, 0x40);
  const QuicKey key = read_quic_key(packet).value();
  Timestamp now;
  const auto count_passed_in_second = [&](std::uint16_t port) {
    int count = 0;
    for (int index = 0; index < 100'000; ++index)
      count += router.route_packet({packet, {.port = port}}, now += 10us, 0) ? 1 : 0;
    return count;
  };
  router.set_owner(key, 1, {.port = 1});
  EXPECT_EQ(count_passed_in_second(2), 0);
  router.set_owner(key, 1, {.port = 1}, true);
  const int other_count = count_passed_in_second(2);
  const int peer_count = count_passed_in_second(1);
  EXPECT_NEAR(other_count, 525, 2);
  EXPECT_NEAR(peer_count, 21'000, 2);
  EXPECT_EQ(router.get_inbox(1).get_drop_count(), other_count + peer_count - 8'192);
}

}  // namespace
}  // namespace vuora
