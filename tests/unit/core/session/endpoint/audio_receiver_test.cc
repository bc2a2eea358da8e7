#include "core/session/endpoint/common/audio_receiver.h"

#include <gtest/gtest.h>

namespace vuora {
namespace {

TEST(AudioReceiverTest, ReportsOnlyTheCurrentSendersFrames) {
  AudioReceiver receiver;
  const auto receive_frame = [&](std::uint64_t index) {
    AudioPacket packet{.sequence = index, .first_index = index};
    packet.frames.emplace_back();
    EXPECT_EQ(receiver.accept_packet(packet, {}, Timestamp{}), 0);
  };
  receive_frame(0);
  receive_frame(2);
  receiver.reset_sender();
  receive_frame(0);
  const AudioCounters reported = receiver.create_report(Timestamp{}).frames;
  EXPECT_EQ(reported.received_count, 1);
  EXPECT_EQ(reported.lost_count, 0);
  EXPECT_EQ(receiver.get_counters().received_count, 3);
  EXPECT_EQ(receiver.get_counters().lost_count, 1);
}

}  // namespace
}  // namespace vuora
