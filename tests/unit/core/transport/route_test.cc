#include <gtest/gtest.h>

#include "core/transport/test_path.h"

namespace vuora {
namespace {

bool can_deliver_frame(TestPath& path) {
  const FrameIndex index = path.send_frame(30'000);
  path.advance_time(100ms);
  return path.frame_delays.contains(index);
}

TEST(RouteTest, StandbySendsOnlyChallengesAndMessages) {
  TestPath path;
  path.conditions.should_drop = [count = 0](const WireDatagram&) mutable { return count++ < 2; };
  path.advance_time(2s);

  EXPECT_TRUE(path.sender.get_status().is_validated);
  EXPECT_FALSE(path.receiver.is_tunnelled());
  EXPECT_EQ(path.sender.get_next_timeout(), kNever);
  for (const WireDatagram& datagram : path.sent_datagrams) {
    EXPECT_TRUE(datagram.get_type() == DatagramType::challenge || datagram.get_type() == DatagramType::messages);
  }
}

TEST(RouteTest, UnvalidatedAddressGetsOnlyChallenges) {
  TestPath path;
  path.connect_path();
  path.conditions.client_address.port = 2;
  path.conditions.should_drop = [](const WireDatagram&) { return true; };
  path.stream_frames(10'000, 500ms);

  std::erase_if(path.sent_datagrams, [](const WireDatagram& datagram) { return datagram.route.address.port == 1; });
  EXPECT_FALSE(path.sent_datagrams.empty());
  EXPECT_LE(path.sent_datagrams.size(), 3 * 6);
  for (const WireDatagram& datagram : path.sent_datagrams) EXPECT_EQ(datagram.get_type(), DatagramType::challenge);
}

TEST(RouteTest, BothEndsCountQuicOverheadAcrossChangesToAndFromTheTunnel) {
  TestPath path({.loss_rate = 0.02, .quic_id = 1});
  path.connect_path();
  for (const bool blocks_udp : {false, true, false}) {
    path.conditions.blocks_udp = blocks_udp;
    path.stream_frames(30'000, 3s);
    EXPECT_EQ(path.sender.get_status().estimate.max_datagram_size, kMaxDatagramSize - (blocks_udp ? 0 : kQuicOverhead));
  }
  path.drain_path();

  Traffic expected;
  for (const WireDatagram& datagram : path.sent_datagrams) {
    const std::size_t size = datagram.bytes.size() + (datagram.route.is_tunnelled ? 0 : 40);
    EXPECT_LE(size, kMaxDatagramSize);
    expected += {1, compute_wire_size(size, IpVersion::v4)};
  }
  EXPECT_EQ(path.counters.sent, expected);
  EXPECT_EQ(path.get_confirmed_loss(), path.dropped);
}

TEST(RouteTest, QuicRouteSendsOneDatagramSoonAfterEachOfTheClients) {
  for (const QuicId quic_id : {0, 1}) {
    TestPath path({.quic_id = quic_id});
    path.advance_time(1'005ms);
    const std::size_t initial_count = path.sent_datagrams.size();
    path.send_client_message(ByteVector(20));
    path.advance_time(path.conditions.delay + kMaxQuicAckDelay + 1ms);
    EXPECT_EQ(path.sent_datagrams.size() - initial_count, quic_id);
  }
}

TEST(RouteTest, RebindingLosesNoFrame) {
  TestPath path({.delay = 20ms});
  path.connect_path();
  path.stream_frames(3'000, 500ms);
  path.conditions.client_address.port = 2;
  path.stream_frames(3'000, 500ms);
  path.advance_time(300ms);

  EXPECT_EQ(path.frame_delays.size(), path.transfers.size());
  for (const auto& [index, delay] : path.frame_delays) EXPECT_LT(delay, 100ms);
  EXPECT_GT(path.dropped.datagram_count, 0);
  EXPECT_EQ(path.get_confirmed_loss(), path.dropped);
}

TEST(RouteTest, FindsLargestDatagramSize) {
  for (const std::size_t max_size : {1'472, 1'464, 1'392, 1'252, 1'172, 972, 528}) {
    TestPath path;
    path.conditions.max_datagram_size = max_size;
    path.connect_path();
    path.advance_time(1s);
    EXPECT_EQ(path.sender.get_status().estimate.max_datagram_size, max_size);
    EXPECT_EQ(path.sender.get_status().estimate.loss_per_million, 0);
  }
}

TEST(RouteTest, LeavesMtuBlackHoleAndReturns) {
  TestPath path;
  path.connect_path();
  path.conditions.max_datagram_size = 1'252;
  path.stream_frames(20'000, 700ms);
  EXPECT_TRUE(can_deliver_frame(path));
  EXPECT_EQ(path.counters.discarded[DiscardCause::send_buffer_full].datagram_count, 0);
  path.advance_time(1s);
  EXPECT_EQ(path.sender.get_status().estimate.max_datagram_size, 1'252);

  path.conditions.max_datagram_size = kMaxDatagramSize;
  path.stream_frames(2'000, 31s);
  EXPECT_EQ(path.sender.get_status().estimate.max_datagram_size, kMaxDatagramSize);
}

TEST(RouteTest, CarriesFramesAndLargeMessagesAfterMtuFalls) {
  for (const std::size_t mtu : {1'227, 1'000, 700, 576}) {
    TestPath path;
    path.connect_path();
    path.conditions.max_datagram_size = mtu - 28;
    path.stream_frames(20'000, 700ms);
    EXPECT_TRUE(can_deliver_frame(path)) << mtu;

    const ByteVector message(kMaxMessagePayloadSize + 60, 7);
    ASSERT_TRUE(path.sender.queue_message(message));
    ASSERT_TRUE(path.sender.queue_bulk_message(message));
    path.send_client_message(message);
    path.advance_time(200ms);
    EXPECT_EQ(std::ranges::count(path.received_messages, message), 2) << mtu;
    EXPECT_EQ(path.client_messages, std::vector<ByteVector>{message}) << mtu;
  }
}

TEST(RouteTest, FitsMtuOfGatewayInterface) {
  TestPath path({.max_accepted_size = 1'432});
  path.connect_path();
  EXPECT_EQ(path.sender.get_status().estimate.max_datagram_size, 1'392);
  EXPECT_TRUE(path.sender.get_status().is_measured);

  // As when the size was carried from a gateway with a larger MTU.
  path.conditions.max_accepted_size = 1'252;
  path.stream_frames(20'000, 700ms);
  EXPECT_TRUE(can_deliver_frame(path));
}

TEST(RouteTest, SlowAnswersDoNotSelectTunnel) {
  TestPath path({.delay = 600ms});
  for (int step_index = 0; step_index < 400; ++step_index) {
    path.advance_time(10ms);
    ASSERT_FALSE(path.receiver.is_tunnelled());
  }
  EXPECT_TRUE(path.sender.get_status().is_validated);
}

TEST(RouteTest, SelectsTunnelIfUdpReportsOvertakeItsTrials) {
  TestPath path({.tunnel_lag = 1ms});
  path.connect_path();
  path.conditions.should_drop = [](const WireDatagram& datagram) { return !datagram.route.is_tunnelled; };
  path.stream_frames(5'000, 1500ms);
  EXPECT_TRUE(path.sender.get_status().route.is_tunnelled);
  EXPECT_TRUE(can_deliver_frame(path));
}

TEST(RouteTest, UsesTunnelOnlyWhileUdpIsBlocked) {
  TestPath path({.blocks_udp = true});
  path.connect_path();
  for (const bool blocks_udp : {true, false, true}) {
    path.conditions.blocks_udp = blocks_udp;
    path.stream_frames(5'000, 1500ms);
    EXPECT_EQ(path.receiver.is_tunnelled(), blocks_udp);
    EXPECT_EQ(path.sender.get_status().route.is_tunnelled, blocks_udp);
    EXPECT_TRUE(can_deliver_frame(path));
  }
  EXPECT_EQ(path.get_confirmed_loss(), path.dropped);
}

}  // namespace
}  // namespace vuora
