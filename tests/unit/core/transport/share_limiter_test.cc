#include "core/congestion/share_limiter.h"

#include <gtest/gtest.h>

namespace vuora {
namespace {

/// A flow that uses its whole limit on a fast link.
struct LimitedFlow {
  explicit LimitedFlow(double limit_mbps) { limiter.set_limit(WireRate::from_mbps(limit_mbps)); }

  void observe_queue(Duration queue_delay, Duration duration) {
    for (const Timestamp end_time = now + duration; now < end_time; now += 10ms) {
      limiter.add_observation({.time = now,
                               .peak_rate = WireRate::from_mbps(100),
                               .delivery_rate = limiter.get_limit(),
                               .queue_delay = queue_delay,
                               .round_trip = 30ms});
    }
  }

  ShareLimiter limiter;
  Timestamp now;
};

TEST(ShareLimiterTest, LimitsThatSeeTheSameQueueConverge) {
  LimitedFlow slow(0.5);
  LimitedFlow fast(5);
  for (int cycle_index = 0; cycle_index < 15; ++cycle_index) {
    for (LimitedFlow* flow : {&slow, &fast}) {
      flow->observe_queue(0ms, 1500ms);
      flow->observe_queue(25ms, 100ms);
    }
  }
  EXPECT_NEAR(fast.limiter.get_limit() / slow.limiter.get_limit(), 1, 0.3);
}

TEST(ShareLimiterTest, CompetesOnlyWithLongQueueThatDoesNotOverflow) {
  LimitedFlow beside_download(4);
  LimitedFlow behind_one_frame(4);
  LimitedFlow in_overloaded_office(4);
  for (int interval_index = 0; interval_index < 4; ++interval_index) {
    beside_download.observe_queue(80ms, 500ms);
    behind_one_frame.observe_queue(10ms, 500ms);
    in_overloaded_office.observe_queue(80ms, 500ms);
    in_overloaded_office.limiter.handle_overflow();
  }
  EXPECT_EQ(beside_download.limiter.get_state(), ShareLimiter::State::competing);
  EXPECT_EQ(behind_one_frame.limiter.get_state(), ShareLimiter::State::growing);
  EXPECT_EQ(in_overloaded_office.limiter.get_state(), ShareLimiter::State::congested);
}

TEST(ShareLimiterTest, ObsoleteLimitGrowsAway) {
  LimitedFlow flow(1);
  flow.observe_queue(25ms, 100ms);
  flow.observe_queue(0ms, 1s);
  EXPECT_LT(flow.limiter.get_limit().to_mbps(), 1.1);
  flow.observe_queue(0ms, 12s);
  EXPECT_GT(flow.limiter.get_limit().to_mbps(), 25);
}

}  // namespace
}  // namespace vuora
