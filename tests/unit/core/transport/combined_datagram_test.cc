#include <gmock/gmock.h>

#include "core/transport/test_path.h"

namespace vuora {
namespace {

const ByteVector kCursorMessage(40, 7);

void start_light_stream(TestPath& path) {
  path.connect_path();
  path.stream_frames(300, 1s);
  path.advance_time(5ms);
}

TEST(CombinedDatagramTest, CarriesFrameAndMessageAndCountsEachByteOnce) {
  TestPath path;
  start_light_stream(path);
  const TransportCounters before = path.counters;

  const FrameIndex index = path.send_frame_with_message(300, kCursorMessage);

  EXPECT_EQ(path.counters.sent - before.sent, (Traffic{1, compute_wire_size(kFragmentOverhead + 340, IpVersion::v4)}));
  EXPECT_EQ(path.counters.messages.value - before.messages.value, (Traffic{0, {40}}));
  path.drain_path();
  EXPECT_TRUE(path.frame_delays.contains(index));
  EXPECT_EQ(std::ranges::count(path.received_messages, kCursorMessage), 1);
  EXPECT_EQ(path.counters.video.value + path.counters.messages.value + path.counters.probes, path.counters.sent);
}

TEST(CombinedDatagramTest, RepairOfLostOneCarriesOnlyTheFrame) {
  TestPath path;
  start_light_stream(path);
  path.conditions.should_drop = [](const WireDatagram& /*datagram*/) { return true; };
  const FrameIndex index = path.send_frame_with_message(300, kCursorMessage);
  path.conditions.should_drop = nullptr;
  path.stream_frames(300, 100ms);
  path.drain_path();

  EXPECT_TRUE(path.frame_delays.contains(index));
  EXPECT_EQ(std::ranges::count(path.received_messages, kCursorMessage), 0);
  EXPECT_EQ(path.counters.recovered[DropCause::network_loss].datagram_count, 1);
}

TEST(CombinedDatagramTest, MessageLeavesAloneIfFrameWouldDelayOrEndangerIt) {
  const auto is_combined = [](const PathConditions& conditions, std::size_t frame_size, std::size_t message_size) {
    TestPath path(conditions);
    start_light_stream(path);
    const FrameIndex index = path.send_frame_with_message(frame_size, ByteVector(message_size));
    const bool has_fragment = path.sent_datagrams.back().has_fragment();
    path.drain_path();
    EXPECT_TRUE(path.frame_delays.contains(index));
    return has_fragment;
  };
  const WireRate fast_rate = WireRate::from_mbps(200);
  EXPECT_TRUE(is_combined({.capacity = fast_rate}, 1'300, 40));
  EXPECT_FALSE(is_combined({.capacity = fast_rate}, 1'420, 40));
  EXPECT_FALSE(is_combined({.capacity = fast_rate}, 2'000, 40));
  EXPECT_FALSE(is_combined({.capacity = fast_rate}, 300, 256));
  EXPECT_FALSE(is_combined({.capacity = fast_rate, .loss_rate = 0.05}, 300, 40));
  EXPECT_FALSE(is_combined({.capacity = WireRate::from_mbps(10)}, 300, 40));
}

}  // namespace
}  // namespace vuora
