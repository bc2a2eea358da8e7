#include "core/session/gateway/bottleneck.h"

#include <gtest/gtest.h>

namespace vuora {
namespace {

TEST(BottleneckTest, LateFramesAreNeverTheEncoders) {
  BottleneckSignals signals{.frame_count = 60};
  EXPECT_EQ(find_bottleneck(signals, {}), Bottleneck::encoder);
  signals.has_late_frames = true;
  EXPECT_EQ(find_bottleneck(signals, {}), Bottleneck::access_link);
  signals.has_cross_traffic = true;
  EXPECT_EQ(find_bottleneck(signals, {}), Bottleneck::cross_traffic);
}

TEST(BottleneckTest, LossOnEveryPathIsTheUplinks) {
  const BottleneckSignals signals{.frame_count = 60, .has_network_loss = true};
  EXPECT_EQ(find_bottleneck(signals, {}), Bottleneck::access_link);
  EXPECT_EQ(find_bottleneck(signals, {.health = {.uplink_loss_fraction = 0.2}}), Bottleneck::gateway_uplink);
}

TEST(BottleneckTest, ShareNamesWhatSetsThePacingRate) {
  const BottleneckSignals signals{.frame_count = 60, .is_rate_limited = true, .is_uplink_limited = true};
  EXPECT_EQ(find_bottleneck(signals, {}), Bottleneck::uplink_share);
  EXPECT_EQ(find_bottleneck(signals, {.constraint = PacingConstraint::uplink}), Bottleneck::gateway_uplink);
  EXPECT_EQ(find_bottleneck(signals, {.constraint = PacingConstraint::cpu}), Bottleneck::gateway_cpu);
}

}  // namespace
}  // namespace vuora
