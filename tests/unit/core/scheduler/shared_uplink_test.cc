#include "core/scheduler/shared_uplink.h"

#include <gtest/gtest.h>

#include <thread>

namespace vuora {
namespace {

class SharedUplinkTest : public testing::Test {
 protected:
  static constexpr std::size_t kShardCount = 40;

  /// Publishes `flow_count` flows that would each take the whole uplink.
  void set_flow_count(std::size_t shard_index, std::size_t flow_count) {
    uplink_.set_load(shard_index, {.demands = std::vector<FlowDemand>(flow_count, {.rate = config_.uplink_rate})});
  }

  SchedulerConfig config_;
  SharedUplink uplink_{config_, kShardCount, Timestamp{}};
};

TEST_F(SharedUplinkTest, ComputesTheSharesTwiceForOneLoadOfEachShard) {
  std::vector<std::size_t> flow_counts{0};
  for (std::size_t index = 0; index < kShardCount; ++index) {
    set_flow_count(index, 1);
    const std::size_t flow_count = uplink_.get_status().flows.total_count;
    if (flow_count != flow_counts.back()) flow_counts.push_back(flow_count);
  }
  EXPECT_EQ(flow_counts, (std::vector<std::size_t>{0, kShardCount / 2, kShardCount}));
  EXPECT_EQ(uplink_.get_fair_share(1), uplink_.get_pacing_rate() / kShardCount);
}

TEST_F(SharedUplinkTest, AppliesEachLoadOfTheOnlyActiveShard) {
  for (int interval_count = 1; interval_count <= 3; ++interval_count) {
    static_cast<void>(uplink_.exchange_report(7, {}, Timestamp{kLoadInterval * interval_count}));
    set_flow_count(7, interval_count);
    EXPECT_EQ(uplink_.get_status().flows.total_count, interval_count);
  }
  set_flow_count(7, 0);
  EXPECT_EQ(uplink_.get_status().flows.total_count, 0);
}

TEST_F(SharedUplinkTest, LosesNoLoadOfConcurrentShards) {
  constexpr std::size_t kThreadCount = 4;
  constexpr std::size_t kFinalFlowCount = 200;
  std::vector<std::jthread> threads(kThreadCount);
  for (std::size_t index = 0; index < kThreadCount; ++index) {
    threads[index] = std::jthread([this, index] {
      for (std::size_t flow_count = 1; flow_count <= kFinalFlowCount; ++flow_count) {
        set_flow_count(index, flow_count);
        const FlowCounts counts = uplink_.get_status().flows;
        EXPECT_EQ(counts.light_count + counts.heavy_weight, counts.total_count);
      }
    });
  }
  threads.clear();
  set_flow_count(kThreadCount, 0);
  EXPECT_EQ(uplink_.get_status().flows.total_count, kThreadCount * kFinalFlowCount);
}

}  // namespace
}  // namespace vuora
