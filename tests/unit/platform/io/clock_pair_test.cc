#include "platform/io/clock_pair.h"

#include <gtest/gtest.h>

#include <utility>

namespace vuora {
namespace {

/// Returns the error of the pair if reading `index` of the wall clock is followed by `delays[index]`.
Duration measure_pair_error(const std::vector<Duration>& delays) {
  Duration time{};
  std::size_t read_count = 0;
  const ClockPair pair = read_clock_pair([&] { return Timestamp{time}; },
                                         [&] { return WallTime{std::exchange(time, time + delays.at(read_count++))}; });
  EXPECT_EQ(read_count, delays.size());
  return pair.monotonic_time.time_since_epoch() - pair.other_time.time_since_epoch();
}

TEST(ClockPairTest, RepeatsOnlyPreemptedReading) {
  EXPECT_EQ(measure_pair_error({1us}), 1us);
  EXPECT_EQ(measure_pair_error({4ms, 1us}), 1us);
}

TEST(ClockPairTest, ReturnsClosestOfThreeReadingsFromSlowClockSource) {
  EXPECT_EQ(measure_pair_error({90us, 50us, 4ms}), 50us);
}

}  // namespace
}  // namespace vuora
