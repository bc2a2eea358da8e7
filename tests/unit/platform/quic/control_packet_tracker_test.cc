#include "platform/quic/control_packet_tracker.h"

#include <gtest/gtest.h>

namespace vuora {
namespace {

constexpr std::uint8_t kShortHeaderByte = 0x40;
constexpr std::uint8_t kInitialHeaderByte = 0xc0;

TEST(ControlPacketTrackerTest, DeliversThePacketsInTheRangesOfItsNumberSpaceOnce) {
  ControlPacketTracker tracker;
  for (int number = 0; number < 10; ++number) {
    tracker.record_sealed_packet(kShortHeaderByte);
    tracker.record_sent_payload(tracker.get_sealed_packet_id(), WireBytes{1 << number});
  }
  // PADDING, PING, and an ACK frame of the packets 8, 7, 4, 3, 2 and 0, whose largest number has two bytes.
  const ByteVector frames{0, 1, 2, 0x40, 8, 0, 2, 1, 1, 2, 0, 0};
  tracker.record_opened_packet(kInitialHeaderByte, frames);
  EXPECT_EQ(tracker.take_counters(), (QuicControlCounters{.sent = {10, {1'023}}}));
  for (int count = 0; count < 2; ++count) tracker.record_opened_packet(kShortHeaderByte, frames);
  EXPECT_EQ(tracker.take_counters(), (QuicControlCounters{.delivered = {6, {0b1'1001'1101}}}));
}

}  // namespace
}  // namespace vuora
