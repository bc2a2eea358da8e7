#include "lab/workload/clip_player.h"

#include <gtest/gtest.h>

namespace vuora {
namespace {

/// Returns a 10 fps clip with a keyframe for each K, a CRA picture for each C and a delta frame for each d.
std::vector<ClipFrame> create_clip(std::string_view types) {
  std::vector<ClipFrame> frames;
  for (const char type : types) {
    frames.push_back({.interval = 100ms,
                      .type = static_cast<ClipFrameType>(std::string_view("dKC").find(type)),
                      .payload = view_as_bytes("frame")});
  }
  return frames;
}

/// Returns K for each keyframe, d for each delta frame and - for each skipped frame.
std::string play_frames(ClipPlayer& player, std::size_t max_count = SIZE_MAX) {
  std::string types;
  while (types.size() < max_count && player.get_next_tick() != kNoTick) {
    const SourceFrame frame = player.encode_frame(0);
    types += frame.payload.empty() ? '-' : "dK"[frame.is_keyframe];
  }
  return types;
}

TEST(ClipPlayerTest, PlaysOnceFromFirstGrant) {
  const std::vector clip = create_clip("KdCdK");
  ClipPlayer player(clip, 0, 1h);
  EXPECT_EQ(player.get_next_tick(), kNoTick);
  player.handle_keyframe_grant({}, 2s);
  EXPECT_EQ(play_frames(player, 3), "Kdd");
  EXPECT_EQ(player.get_next_tick(), 2300ms);
  EXPECT_EQ(play_frames(player), "dK");
}

TEST(ClipPlayerTest, WaitsForNearKeyframeAndSkipsToDistantOne) {
  const std::vector clip = create_clip("KdCddddKd");
  ClipPlayer player(clip, 0, 1h);
  for (const std::string expected : {"K", "dK", "----K"}) {
    player.handle_keyframe_grant({}, 0s);
    EXPECT_EQ(play_frames(player, expected.size()), expected);
  }
  EXPECT_EQ(player.get_next_tick(), 400ms);
}

TEST(ClipPlayerTest, ResumesAtKeyframeAfterRestartAndEndsAtStopTime) {
  const std::vector clip = create_clip("KddKddd");
  ClipPlayer player(clip, 2, 1150ms);
  player.handle_keyframe_grant({}, 1s);
  EXPECT_EQ(play_frames(player), "-Kd");
}

}  // namespace
}  // namespace vuora
