#include <gmock/gmock.h>
#include <poll.h>

#include "core/protocol/datagram_prefix.h"
#include "lab/relay/datagram_proxy.h"
#include "lab/relay/shard_steering.h"
#include "lab/relay/tunnel_scanner.h"
#include "platform/io/address.h"
#include "platform/io/clock.h"
#include "platform/io/tcp_socket.h"
#include "platform/io/udp_socket.h"
#include "support/inline_scenario.h"

namespace vuora {
namespace {

constexpr std::string_view kScenarioText = R"(
duration_s = 10
groups = [
  {name = "a", session_count = 2, trace = "traces/idle.csv"},
  {name = "b", session_count = 3, trace = "traces/idle.csv"},
  {name = "office", session_count = 10, trace = "traces/idle.csv", link.sessions_per_link = 4},
  {name = "c", session_count = 4, trace = "traces/idle.csv"},
])";

FileDescriptor open_loopback_socket(const UdpSocketOptions& options = {}) {
  return open_udp_socket(resolve_address("127.0.0.1:0"), options);
}

void send_datagram(const FileDescriptor& socket, const SocketAddress& destination, SessionId session_id,
                   std::size_t size = 100) {
  ByteVector bytes(size);
  boost::endian::store_big_u64(&bytes[kSessionIdOffset], session_id);
  OutgoingSegments segments{bytes, size, destination};
  UdpSender().send_batch(socket.get(), {&segments, 1});
}

/// Returns the source address of the next datagram.
SocketAddress receive_datagram(const FileDescriptor& socket) {
  if (!wait_for_socket(socket.get(), POLLIN, get_monotonic_time() + 10s)) throw std::runtime_error("no datagram came");
  return UdpReceiver(1).receive_batch(socket.get()).front().source;
}

TEST(ShardSteeringTest, KernelSelectsShardOfEachSession) {
  const Scenario scenario = parse_scenario(kScenarioText);
  std::vector<FileDescriptor> sockets;
  const SocketAddress address =
      get_local_address(sockets.emplace_back(open_loopback_socket({.reuse_port = true})).get());
  while (sockets.size() < 3) sockets.push_back(open_udp_socket(address, {.reuse_port = true}));
  attach_shard_steering(sockets.back().get(), scenario, 3);

  for (const SessionPlan& session : scenario.sessions) {
    const FileDescriptor sender = open_loopback_socket();
    send_datagram(sender, address, session.session_id);
    EXPECT_EQ(receive_datagram(sockets[get_shard_index(session, 3)]), get_local_address(sender.get()));
  }
}

TEST(TunnelScannerTest, FindsDatagramsAtAnyReadSize) {
  ByteVector stream{22, 3, 3, 0, 2, 0x41, 0x41};  // A TLS handshake record.
  for (const std::size_t size : {300, 1, 1'200}) {
    stream.insert(stream.end(), {0x40, 0, 0, 0, 1, 0x41});  // A message.
    stream.resize(stream.size() + kRecordHeaderSize + size);
    RecordWriter::write_datagram(ByteVector(size, 0x41), std::span(stream).last(kRecordHeaderSize + size));
  }
  for (const std::size_t read_size : {1, 2, 3, 5, 7, 10'000}) {
    TunnelScanner scanner;
    std::vector<std::size_t> sizes;
    for (std::size_t index = 0; index < count_segments(stream.size(), read_size); ++index) {
      scanner.scan_bytes(get_segment(ByteView(stream), read_size, index),
                         [&](std::size_t size) { sizes.push_back(size); });
    }
    EXPECT_THAT(sizes, testing::ElementsAre(300, 1, 1'200)) << "read_size " << read_size;
  }
}

TEST(TunnelScannerTest, SpreadsOnlyDatagramsThatShareTimestamp) {
  ByteVector record(kRecordHeaderSize + 100);
  RecordWriter::write_datagram(ByteVector(100), record);
  std::vector<ReceivedSegments> reads;
  for (const Duration time : {14ms, 14ms, 15ms, 21ms, 21ms, 21ms}) {
    reads.push_back({.bytes = record, .arrival_time = Timestamp{time}});
  }
  std::vector<Duration> times;
  TunnelScanner().scan_reads(reads, Timestamp{10ms},
                             [&](std::size_t /*size*/, Timestamp time) { times.push_back(time.time_since_epoch()); });
  EXPECT_THAT(times, testing::ElementsAre(12ms, 14ms, 15ms, 17ms, 19ms, 21ms));
}

class DatagramProxyTest : public testing::Test, public PacketRouter {
 protected:
  explicit DatagramProxyTest(bool enable_gro = true) : config_(create_config(enable_gro)) {}

  void route_packet(const PacketHeader& header, ByteView bytes, Timestamp /*send_time*/) override {
    headers_.push_back(header);
    sizes_.push_back(bytes.size());
  }

  [[nodiscard]] RelayConfig create_config(bool enable_gro) const {
    GatewayRoute route;
    route.ports[Role::client] = {get_local_address(gateway_.get()), resolve_address("127.0.0.1:0")};
    return {.enable_gro = enable_gro, .gateways = {route}};
  }

  /// Returns the source address that the gateway sees for a client's socket.
  SocketAddress find_public_address(std::uint16_t client_port, std::uint32_t rebind_count) {
    proxy_.deliver_datagrams(
        {.direction = Direction::to_gateway, .flow_id = client_port, .segment_size = 100, .rebind_count = rebind_count},
        ByteVector(100));
    return receive_datagram(gateway_);
  }

  void read_all_sockets() {
    dispatcher_.wait_for_events(10s);
    while (dispatcher_.dispatch_events() > 0) dispatcher_.wait_for_events(20ms);
  }

  Scenario scenario_ = parse_scenario(kScenarioText);
  FileDescriptor gateway_ = open_loopback_socket();
  RelayConfig config_;
  EventDispatcher dispatcher_;
  DatagramProxy proxy_{scenario_, config_, dispatcher_, *this};
  std::vector<PacketHeader> headers_;
  std::vector<std::size_t> sizes_;
};

struct DatagramProxyWithoutGroTest : DatagramProxyTest {
  DatagramProxyWithoutGroTest() : DatagramProxyTest(false) {}
};

TEST_F(DatagramProxyWithoutGroTest, JoinsOnlyDatagramsOfOneSendCall) {
  const SocketAddress address = find_public_address(5'000, 0);
  const auto relay_bursts = [&] {
    sizes_.clear();
    for (const std::size_t size : {3'000, 2'000, 4'500}) {
      const ByteVector bytes(size);
      OutgoingSegments burst{bytes, 1'000, address};
      UdpSender().send_batch(gateway_.get(), {&burst, 1});
    }
    read_all_sockets();
  };
  // Linux starts to stamp packets on arrival a moment after the system's first socket asks for it.
  for (int attempt = 0; attempt < 100 && sizes_.size() != 3; ++attempt) relay_bursts();
  EXPECT_THAT(sizes_, testing::ElementsAre(3'000, 2'000, 4'500));
}

TEST_F(DatagramProxyTest, DividesMergedBurstsBySession) {
  ByteVector bytes(3'500);
  boost::endian::store_big_u64(&bytes[2'000 + kSessionIdOffset], 5);
  boost::endian::store_big_u64(&bytes[3'000 + kSessionIdOffset], 5);
  OutgoingSegments burst{bytes, 1'000, find_public_address(5'000, 0)};
  UdpSender().send_batch(gateway_.get(), {&burst, 1});
  read_all_sockets();
  ASSERT_THAT(sizes_, testing::ElementsAre(2'000, 1'500));
  EXPECT_EQ(headers_.back().session_id, 5);
}

TEST_F(DatagramProxyTest, GivesEachClientSocketAndRebindingItsOwnPort) {
  const SocketAddress first = find_public_address(5'000, 0);
  const SocketAddress redialled = find_public_address(5'001, 0);
  const SocketAddress rebound = find_public_address(5'001, 1);
  EXPECT_EQ(find_public_address(5'000, 0), first);

  std::vector<std::pair<std::uint64_t, std::uint32_t>> destinations;
  for (const SocketAddress& address : {first, redialled, rebound}) {
    send_datagram(gateway_, address, 0);
    read_all_sockets();
    destinations.emplace_back(headers_.back().flow_id, headers_.back().rebind_count);
  }
  EXPECT_EQ(destinations, (decltype(destinations){{5'000, 0}, {5'001, 0}, {5'001, 1}}));
}

TEST_F(DatagramProxyTest, CountsEveryDatagramThatOverflowsItsSocket) {
  const SocketAddress address = find_public_address(5'000, 0);
  constexpr std::size_t kSentCount = 1'200;
  for (std::size_t index = 0; index < kSentCount; ++index) send_datagram(gateway_, address, 0, 60'000);
  read_all_sockets();

  EXPECT_LT(headers_.size(), kSentCount);
  EXPECT_EQ(headers_.size() + proxy_.get_overflow_count(Direction::from_gateway), kSentCount);
}

}  // namespace
}  // namespace vuora
