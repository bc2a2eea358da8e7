#include "core/scheduler/path_sample.h"

#include <gtest/gtest.h>

namespace vuora {
namespace {

TEST(PathSampleTest, ClientsOfOnePrefixAreOneNetwork) {
  const auto compute_id = [](std::uint8_t third, std::uint8_t fourth) {
    return compute_network_id({.ip = {192, 0, third, fourth}, .port = fourth});
  };
  EXPECT_EQ(compute_id(2, 1), compute_id(2, 200));
  EXPECT_NE(compute_id(2, 1), compute_id(3, 1));
}

TEST(PathSampleTest, LargeOfficeCountsOnce) {
  std::vector<PathSample> samples(500, {.network_id = 100, .queue_delay = 80ms, .loss_fraction = 0.3});
  for (std::uint64_t id = 0; id < 9; ++id) samples.push_back({.network_id = id, .loss_fraction = 0});
  const CommonImpairment common = find_common_impairment(samples);
  EXPECT_EQ(common.network_count, 10);
  EXPECT_EQ(common.queue_delay, 0ms);
  EXPECT_EQ(common.loss_fraction, 0);
}

TEST(PathSampleTest, FindsWhatAllNetworksShare) {
  std::vector<PathSample> samples;
  for (std::uint64_t id = 0; id < 30; ++id) {
    const bool has_bad_link = id % 3 == 0;
    samples.push_back({id, has_bad_link ? 90ms : 20ms, has_bad_link ? 0.4 : 0.1});
  }
  const CommonImpairment common = find_common_impairment(samples);
  EXPECT_EQ(common.queue_delay, 20ms);
  EXPECT_EQ(common.loss_fraction, 0.1);
}

}  // namespace
}  // namespace vuora
