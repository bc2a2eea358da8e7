#include "core/congestion/pacing_limiter.h"

#include <gtest/gtest.h>

#include <random>

#include "core/congestion/delivery_rate_bound.h"

namespace vuora {
namespace {

TEST(PacingLimiterTest, FollowsHighestUnexpiredBound) {
  std::mt19937_64 random(1);
  PacingLimiter limiter;
  std::vector<std::pair<Timestamp, double>> bounds;
  const auto find_max_mbps = [&](Timestamp start_time) {
    double max_mbps = 2;
    for (const auto& [time, mbps] : bounds) max_mbps = std::max(max_mbps, time > start_time ? mbps : 0);
    return max_mbps;
  };
  for (Timestamp now{}; bounds.size() < 1'000; now += 1ms * (1 << (random() % 13))) {
    bounds.emplace_back(now, random() % 200);
    limiter.expire_limits(now);
    limiter.add_capacity_bound(WireRate::from_mbps(bounds.back().second), now);
    ASSERT_LT(limiter.get_limit().rate.to_mbps(), 1.25 * find_max_mbps(now - kPacingLimitLifetime));
    ASSERT_GT(limiter.get_limit().rate.to_mbps(), bounds.back().second);
  }
}

TEST(PacingLimiterTest, FindsLongestLivedSufficientLimit) {
  PacingLimiter limiter;
  limiter.add_limit({WireRate::from_mbps(100), Timestamp{1s}});
  limiter.add_limit({WireRate::from_mbps(50), Timestamp{2s}});
  limiter.add_limit({WireRate::from_mbps(10), Timestamp{3s}});
  EXPECT_EQ(limiter.find_last_limit(WireRate::from_mbps(40)).expiry_time, Timestamp{2s});
  EXPECT_EQ(limiter.find_last_limit(WireRate::from_mbps(200)).expiry_time, Timestamp{1s});
  limiter.expire_limits(Timestamp{2s});
  EXPECT_EQ(limiter.get_limit().rate, WireRate::from_mbps(10));
}

TEST(DeliveryRateBoundTest, ApproachesCapacityFromBelow) {
  constexpr WireBytes kSize{1'500};
  constexpr BaseDelay kBase{.delay = 20ms};
  for (const double mbps : {3, 20, 400}) {
    for (const Duration max_jitter : {0ms, 4ms}) {
      std::mt19937_64 random(1);
      const WireRate capacity = WireRate::from_mbps(mbps);
      DeliveryRateBound bound;
      DeliverySample sample{.size = kSize};
      Timestamp departure_time;
      WireRate best_rate;
      for (int index = 0; index < 5'000; ++index) {
        sample.first_send_time = sample.send_time += kSize / capacity * (random() % 200) / 100;
        departure_time = std::max(departure_time, sample.send_time) + kSize / capacity;
        sample.arrival_time = std::max<Timestamp>(sample.arrival_time,
                                                  departure_time + kBase.delay + max_jitter * (random() % 100) / 100);
        const DeliveryRateBound::Bounds bounds = bound.add_sample(sample, sample.arrival_time, kBase, max_jitter / 2);
        ASSERT_LE(bounds.conservative, bounds.tight);
        ASSERT_LE(bounds.tight.to_mbps(), mbps);
        best_rate = std::max(best_rate, bounds.conservative);
      }
      EXPECT_GT(best_rate.to_mbps(), 0.9 * mbps);
    }
  }
}

}  // namespace
}  // namespace vuora
