#include "media/decode_queue.h"

#include <gtest/gtest.h>

namespace vuora {
namespace {

struct ViewerResult {
  Duration max_picture_age{};
  int keyframe_request_count = 0;
  std::optional<std::uint32_t> frame_rate;
};

/// Streams 60 fps for a minute. With `keyframe_interval` 0, the encoder makes keyframes only on request.
ViewerResult simulate_viewer(Duration decode_duration, int keyframe_interval) {
  DecodeQueue queue;
  ViewerResult result;
  int frame_index = 0;
  bool is_requested = false;
  for (Timestamp now; now < Timestamp{60s}; now += decode_duration) {
    for (; Timestamp{frame_index * 16'667us} <= now; ++frame_index) {
      const bool is_keyframe =
          keyframe_interval > 0 ? frame_index % keyframe_interval == 0 : std::exchange(is_requested, false);
      queue.push_frame({.is_keyframe = is_keyframe, .arrival_time = Timestamp{frame_index * 16'667us}});
    }
    if (queue.poll_keyframe_request(now)) {
      ++result.keyframe_request_count;
      is_requested = true;
    }
    const std::optional<DecodableFrame> frame = queue.pop_frame(now);
    if (!frame) continue;
    result.max_picture_age = std::max(result.max_picture_age, now - frame->arrival_time);
    if (const auto frame_rate = queue.record_decode_duration(decode_duration)) result.frame_rate = frame_rate;
  }
  return result;
}

TEST(DecodeQueueTest, FastDecoderRequestsNothing) {
  const ViewerResult result = simulate_viewer(4ms, 0);
  EXPECT_LE(result.max_picture_age, 4ms);
  EXPECT_EQ(result.keyframe_request_count, 0);
  EXPECT_EQ(result.frame_rate, 200U);
}

TEST(DecodeQueueTest, SlowDecoderCatchesUpAtRequestedKeyframes) {
  const ViewerResult result = simulate_viewer(25ms, 0);
  EXPECT_LE(result.max_picture_age, DecodeQueue::kMaxWait + 25ms);
  EXPECT_LE(result.keyframe_request_count, 80);
  EXPECT_EQ(result.frame_rate, 32U);
}

TEST(DecodeQueueTest, SlowDecoderCatchesUpAtKeyframesOfClip) {
  EXPECT_LE(simulate_viewer(25ms, 60).max_picture_age, 400ms);
}

}  // namespace
}  // namespace vuora
