#include <gtest/gtest.h>

#include "core/transport/test_path.h"

namespace vuora {
namespace {

constexpr std::size_t kFragmentSize = kMaxDatagramSize - kFragmentOverhead;
constexpr TransportConfig kWithoutParity{.repair = RepairMode::retransmission};

/// Drops the next `count` datagrams that carry fragment `fragment_index` of any frame.
void drop_fragment(TestPath& path, std::size_t fragment_index, int count = 1) {
  path.conditions.should_drop = [=](const WireDatagram& datagram) mutable {
    return datagram.is_fragment(fragment_index) && count-- > 0;
  };
}

TEST(RepairTest, CountsEveryDatagramOnCleanPath) {
  for (const IpVersion ip_version : {IpVersion::v4, IpVersion::v6}) {
    TestPath path({.client_address = {.ip_version = ip_version}});
    path.connect_path();
    path.stream_frames(20'000, 1s);
    path.drain_path();

    Traffic expected;
    for (const WireDatagram& datagram : path.sent_datagrams) {
      expected += {1, datagram.get_wire_size()};
      ASSERT_LE(datagram.get_wire_size(), WireBytes{1'538});
    }
    EXPECT_EQ(path.counters.sent, expected);
    EXPECT_EQ(path.receiver.get_counters(), (ReceiveCounters{.covered = expected, .received = expected}));
    EXPECT_EQ(path.counters.retransmitted + path.counters.parity, Traffic{});
    EXPECT_EQ(path.frame_delays.size(), path.transfers.size());
  }
}

TEST(RepairTest, RepairsLostTailOfLastFrame) {
  for (const std::size_t fragment_count : {1, 2, 10}) {
    TestPath path({}, kWithoutParity);
    path.connect_path();
    drop_fragment(path, fragment_count - 1);
    const FrameIndex index = path.send_frame(fragment_count * kFragmentSize);
    path.advance_time(300ms);

    EXPECT_LT(path.frame_delays.at(index), 65ms);
    EXPECT_EQ(path.dropped.datagram_count, 1);
    EXPECT_EQ(path.counters.recovered[DropCause::network_loss], path.dropped);
  }
}

TEST(RepairTest, RepairsLastFrameLostWhole) {
  TestPath path({}, kWithoutParity);
  path.connect_path();
  path.conditions.should_drop = [end_time = path.now + 10ms](const WireDatagram& datagram) {
    return datagram.send_time < end_time;
  };
  const FrameIndex index = path.send_frame(10 * kFragmentSize);
  path.advance_time(300ms);
  EXPECT_LT(path.frame_delays.at(index), 90ms);
}

TEST(RepairTest, LightFlowSharesReportsAtAnyFrameRate) {
  for (const int frame_rate : {24, 30, 40, 60, 120}) {
    TestPath path;
    path.connect_path();
    path.advance_time(1s);
    path.client_datagram_count = 0;
    for (int index = 0; index < 5 * frame_rate; ++index) {
      path.send_frame(1'000);
      path.advance_time(Duration{1s} / frame_rate);
    }
    // In each second: 10 heartbeats, one report between two of them, and the report of a probe.
    EXPECT_LE(path.client_datagram_count, 5 * 21) << frame_rate;
    EXPECT_EQ(path.counters.retransmitted, Traffic{});
  }
}

TEST(RepairTest, RepairsLostRetransmission) {
  TestPath path({}, kWithoutParity);
  path.connect_path();
  drop_fragment(path, 3, 2);
  const FrameIndex index = path.send_frame(10 * kFragmentSize);
  path.advance_time(300ms);

  EXPECT_LT(path.frame_delays.at(index), 90ms);
  EXPECT_EQ(path.counters.recovered[DropCause::network_loss].datagram_count, 2);
}

TEST(RepairTest, DeliversFramesAtSegmentAndBlockLimitsUnderLoss) {
  for (const RepairMode mode : kEnumValues<RepairMode>) {
    TestPath path({.capacity = WireRate::from_mbps(600)}, {.repair = mode});
    path.connect_path();
    path.conditions.loss_rate = 0.01;
    for (const std::size_t fragment_count : {1, 44, 45, 54, 55, 64, 65, 255, 256}) {
      ASSERT_EQ(path.sender.compute_frame_traffic(fragment_count * kFragmentSize).datagram_count, fragment_count);
      path.stream_frames(fragment_count * kFragmentSize, 100ms);
    }
    const FrameIndex largest_index = path.send_frame(kMaxFrameBodySize);
    path.advance_time(400ms);

    EXPECT_LT(path.frame_delays.at(largest_index), 240ms) << get_enum_name(mode);
    EXPECT_EQ(path.frame_delays.size(), path.transfers.size()) << get_enum_name(mode);
    EXPECT_GT(path.counters.recovered[DropCause::network_loss].datagram_count, 40);
  }
}

TEST(RepairTest, ParitySparesLightFlowTheRoundTrip) {
  TestPath path({.delay = 20ms, .loss_rate = 0.02});
  path.connect_path();
  path.stream_frames(2'500, 3s);
  path.frame_delays.clear();
  path.stream_frames(2'500, 20s);

  const auto slow_count =
      std::ranges::count_if(path.frame_delays, [](const auto& frame) { return frame.second > 10ms; });
  EXPECT_LE(slow_count, 3);
  EXPECT_GT(path.counters.recovered[DropCause::network_loss].datagram_count, 30);
}

TEST(RepairTest, LateArrivalCorrectsRecoveredCount) {
  TestPath path({}, kWithoutParity);
  path.connect_path();
  path.conditions.get_extra_delay = [count = 0](const WireDatagram& datagram) mutable {
    return datagram.is_fragment(2) && count++ == 0 ? 200ms : 0ms;
  };
  path.send_frame(10 * kFragmentSize);
  path.advance_time(150ms);
  EXPECT_EQ(path.counters.recovered[DropCause::network_loss].datagram_count, 1);

  path.advance_time(300ms);
  EXPECT_EQ(path.counters.recovered[DropCause::network_loss], Traffic{});
  EXPECT_EQ(path.get_confirmed_loss(), Traffic{});
}

TEST(RepairTest, ReorderingCausesFewRetransmissions) {
  TestPath path;
  path.conditions.get_extra_delay = [count = 0](const WireDatagram&) mutable { return ++count % 19 == 0 ? 5ms : 0ms; };
  path.connect_path();
  path.stream_frames(20'000, 3s);
  EXPECT_LT(path.counters.retransmitted.datagram_count, path.counters.sent.datagram_count / 500);
}

TEST(RepairTest, RecordsGapAfterSocketDropsAsOverflow) {
  TestPath path({}, kWithoutParity);
  path.connect_path();
  drop_fragment(path, 9);
  const FrameIndex index = path.send_frame(10 * kFragmentSize);
  path.advance_time(15ms);
  EXPECT_EQ(path.receiver.explain_partial_frame(index), LossReason::late);
  EXPECT_EQ(path.receiver.explain_partial_frame(index + 1), std::nullopt);

  path.conditions.socket_drop_count = 1;
  path.send_frame(1'000);
  path.advance_time(15ms);
  EXPECT_EQ(path.receiver.explain_partial_frame(index), LossReason::client_socket_overflow);
  path.advance_time(200ms);
  EXPECT_EQ(path.counters.confirmed.overflowed, path.dropped);
  EXPECT_EQ(path.counters.recovered[DropCause::client_socket_overflow], path.dropped);
}

TEST(RepairTest, RecordsGapThatATunnelledDatagramRevealsAfterSocketDropsAsOverflow) {
  TestPath path({.blocks_udp = true}, kWithoutParity);
  path.connect_path();
  drop_fragment(path, 9);
  path.send_frame(10 * kFragmentSize);
  path.advance_time(15ms);
  path.conditions.socket_drop_count = 1;
  path.advance_time(300ms);
  EXPECT_EQ(path.counters.confirmed.overflowed.datagram_count, 1);
}

TEST(RepairTest, StopsRepairsAtDeadline) {
  TestPath path({}, kWithoutParity);
  path.connect_path();
  drop_fragment(path, 3, 1'000);
  const Timestamp deadline = path.now + kFrameDeadline - path.conditions.delay;
  path.send_frame(10 * kFragmentSize);
  path.advance_time(1s);

  ASSERT_EQ(path.transfers.size(), 1);
  EXPECT_GT(path.counters.retransmitted.datagram_count, 2);
  EXPECT_EQ(path.counters.recovered[DropCause::network_loss], Traffic{});
  for (const WireDatagram& datagram : path.sent_datagrams) {
    EXPECT_TRUE(!datagram.has_fragment() || datagram.send_time < deadline);
  }
}

TEST(RepairTest, RecordsUnsentFragmentsOfExpiredFrame) {
  TestPath path({.capacity = WireRate::from_mbps(5)});
  path.connect_path();
  path.send_frame(200 * kFragmentSize);
  path.advance_time(1s);

  const auto sent_count = std::ranges::count_if(path.sent_datagrams, &WireDatagram::has_fragment);
  EXPECT_EQ(path.transfers.at(0).loss_reason, LossReason::deadline_expired);
  EXPECT_EQ(sent_count + path.counters.discarded[DiscardCause::deadline_expired].datagram_count, 200);
  EXPECT_TRUE(path.sender.can_start_frame());
}

TEST(RepairTest, SendsRefusedDatagramsOnceUnderNewNonces) {
  TestPath path;
  path.conditions.get_accepted_count = [call_count = std::size_t{0}](std::size_t count) mutable {
    return count * (++call_count % 3) / 2;
  };
  path.connect_path();
  path.stream_frames(10'000, 1s);
  path.conditions.get_accepted_count = nullptr;
  path.drain_path();

  const std::int64_t refused_count = path.counters.discarded[DiscardCause::send_buffer_full].datagram_count;
  EXPECT_GT(refused_count, 100);
  EXPECT_EQ(load_header<GatewayHeader>(path.sent_datagrams.back().bytes).nonce + 1,
            path.counters.sent.datagram_count + refused_count);
  EXPECT_EQ(path.receiver.get_counters(),
            (ReceiveCounters{.covered = path.counters.sent, .received = path.counters.sent}));
  EXPECT_EQ(path.counters.retransmitted, Traffic{});
  EXPECT_EQ(path.frame_delays.size(), path.transfers.size());
}

}  // namespace
}  // namespace vuora
