#include "gateway/directory/fleet_backoff.h"

#include <gmock/gmock.h>

namespace vuora {
namespace {

class FleetBackoffTest : public testing::Test {
 protected:
  /// Fails one call of each gateway, and returns how many of them retry within a second.
  double count_prompt_retries(std::size_t member_count, Duration failure_time) {
    while (backoffs.size() < member_count) backoffs.emplace_back(backoffs.size());
    return static_cast<double>(std::ranges::count_if(backoffs, [&](FleetBackoff& backoff) {
      const Duration delay = backoff.choose_retry_delay(member_count, Timestamp{failure_time});
      EXPECT_LE(delay, FleetBackoff::kMaxDelay);
      return delay <= 1s;
    }));
  }

  std::vector<FleetBackoff> backoffs;
};

TEST_F(FleetBackoffTest, RetryRateOfALargeFleetHalvesUntilFailuresEnd) {
  Duration failure_time{};
  for (const double expected_count : {1'000, 500, 250, 125, 125}) {
    EXPECT_NEAR(count_prompt_retries(1'000, failure_time += 10s), expected_count, expected_count / 4);
  }
  EXPECT_EQ(count_prompt_retries(1'000, failure_time + 1min), 1'000);
}

TEST_F(FleetBackoffTest, SmallFleetAlwaysRetriesWithinASecond) {
  for (Duration time{}; time < 10s; time += 1s) EXPECT_EQ(count_prompt_retries(40, time), 40);
}

}  // namespace
}  // namespace vuora
