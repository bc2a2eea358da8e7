#include <gtest/gtest.h>

#include "core/transport/test_path.h"

namespace vuora {
namespace {

TEST(SegmentationTest, PathThatDropsSegmentedSendsReachesItsCapacity) {
  for (const Duration delay : {1ms, 10ms, 50ms}) {
    TestPath path({.delay = delay, .drops_segmented_sends = true});
    path.connect_path();
    path.stream_frames(5'000, 4s);

    EXPECT_FALSE(path.permits_segmentation) << delay.count();
    EXPECT_GT(path.sender.get_status().drain_rate.to_mbps(), 35) << delay.count();
  }
}

TEST(SegmentationTest, NoticesFaultThatStartsLater) {
  TestPath path;
  path.connect_path();
  path.stream_frames(20'000, 1s);
  path.conditions.drops_segmented_sends = true;
  path.stream_frames(20'000, 5s);

  EXPECT_FALSE(path.permits_segmentation);
}

TEST(SegmentationTest, LossAndOutagesKeepSegmentation) {
  for (std::uint64_t seed = 1; seed <= 8; ++seed) {
    TestPath path({.capacity = WireRate::from_mbps(8), .queue_limit = 3ms, .loss_rate = 0.1}, {}, seed);
    path.connect_path();
    for (const double loss_rate : {0.1, 1.0, 0.3, 1.0, 0.0}) {
      path.conditions.loss_rate = loss_rate;
      path.stream_frames(10'000, 500ms);
    }

    EXPECT_TRUE(path.permits_segmentation) << seed;
  }
}

}  // namespace
}  // namespace vuora
