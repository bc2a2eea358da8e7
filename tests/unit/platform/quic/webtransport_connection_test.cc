#include <gtest/gtest.h>

#include "support/quic_link.h"

namespace vuora {
namespace {

constexpr std::size_t kFullSize = kMaxDatagramSize - kQuicOverhead;

/// Sends `count_per_tick` datagrams each millisecond, and a report from the client every 10 ms. Returns the number
/// that the connection refused.
int stream_datagrams(QuicLink& link, int count_per_tick, Duration duration) {
  const ByteVector datagram(kFullSize);
  int refused_count = 0;
  for (Duration time{}; time < duration; time += 1ms) {
    for (int index = 0; index < count_per_tick; ++index) refused_count += link.send_datagram(datagram) ? 0 : 1;
    if (time % 10ms == 0ms) link.client.unsent_datagrams = {ByteVector(100)};
    link.advance_time(1ms);
  }
  return refused_count;
}

TEST(WebTransportConnectionTest, PacketOfEachDatagramSizeHasExactlyTheFixedOverhead) {
  for (const std::size_t connection_id_size : {0, 3, 8}) {
    QuicLink link(connection_id_size);
    ASSERT_TRUE(link.connect_client());
    std::vector<ByteVector> datagrams;
    for (std::size_t size = 35; size <= kFullSize; ++size) {
      ASSERT_TRUE(link.send_datagram(datagrams.emplace_back(size, static_cast<std::uint8_t>(size))));
      if (size % 300 == 0) link.advance_time(50ms);  // The packet number's length grows in between.
    }
    link.advance_time(50ms);
    EXPECT_TRUE(link.client.received_datagrams == datagrams) << connection_id_size;
    EXPECT_FALSE(link.send_datagram(ByteVector(kFullSize + 1)));
  }
}

TEST(WebTransportConnectionTest, CongestionControlNeverHoldsADatagram) {
  QuicLink link;
  link.delay = 100ms;
  ASSERT_TRUE(link.connect_client());
  EXPECT_EQ(stream_datagrams(link, 300, 1ms), 0);  // A keyframe, in place of slow start.
  link.loss_rate = 0.1;
  EXPECT_EQ(stream_datagrams(link, 8, 3s), 0);
  link.loss_rate = 1;  // Persistent congestion.
  EXPECT_EQ(stream_datagrams(link, 4, 2s), 0);
  link.loss_rate = 0;
  EXPECT_EQ(stream_datagrams(link, 8, 1s), 0);
  link.client.received_datagrams.clear();
  EXPECT_EQ(stream_datagrams(link, 8, 1s), 0);
  EXPECT_EQ(link.client.received_datagrams.size(), 8'000);
}

TEST(WebTransportConnectionTest, AcknowledgmentsOfALossyLinkNeedAlmostNoPacketOfTheirOwn) {
  QuicLink link;
  ASSERT_TRUE(link.connect_client());
  const Traffic handshake = link.control_traffic.sent;
  link.loss_rate = 0.02;
  stream_datagrams(link, 2, 5s);
  EXPECT_LE((link.control_traffic.sent - handshake).datagram_count, 20);
  EXPECT_GT(link.received_datagrams.size(), 450);  // The client's window stays open.
}

TEST(WebTransportConnectionTest, CountsEveryControlPacketAndNoDeliveryThatDidNotHappen) {
  int connected_count = 0;
  for (std::uint64_t seed = 0; seed < 20; ++seed) {
    QuicLink link(0, seed);
    link.loss_rate = seed == 0 ? 0 : 0.15;
    if (!link.connect_client()) continue;
    ++connected_count;
    stream_datagrams(link, 1, 300ms);
    const QuicControlCounters counters = link.connection->take_control_counters();
    EXPECT_EQ(counters.sent, link.control_traffic.sent) << seed;
    EXPECT_LE(counters.delivered.wire_bytes, link.control_traffic.delivered.wire_bytes) << seed;
    EXPECT_TRUE(seed != 0 || counters.delivered == counters.sent);
    EXPECT_EQ(link.connection->take_control_counters(), QuicControlCounters{});
  }
  EXPECT_GE(connected_count, 15);
}

TEST(WebTransportConnectionTest, PeerKeepsTheBitThatTellsItFromANativeClient) {
  for (int count = 0; count < 16; ++count) {  // ngtcp2's client draws for each connection whether to clear it.
    QuicLink link;
    ASSERT_TRUE(link.connect_client());
    link.client.unsent_datagrams.emplace_back(100);
    EXPECT_TRUE(has_quic_bit(link.client.write_packets(link.now).at(0)));
  }
}

TEST(WebTransportConnectionTest, ClosesInsteadOfHoldingUnboundedStateForAPeerThatAcknowledgesNothing) {
  QuicLink link;
  ASSERT_TRUE(link.connect_client());
  link.loss_rate = 1;
  int count = 0;
  while (count < 100'000 && link.send_datagram(ByteVector(35))) ++count;
  EXPECT_TRUE(link.connection->is_closed());
  EXPECT_GT(count, 25'000);
}

}  // namespace
}  // namespace vuora
