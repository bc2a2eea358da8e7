#include "core/scheduler/cpu_limiter.h"

#include <gtest/gtest.h>

#include <algorithm>

#include "core/scheduler/cpu_meter.h"
#include "core/scheduler/session_limiter.h"

namespace vuora {
namespace {

class CpuLimiterTest : public testing::Test {
 protected:
  void update_limits(CpuObservation observation) {
    observation.flows = flows_;
    now_ += 50ms;
    sessions_.update_limit(observation.utilization, flows_, get_limits(), now_);
    limiter_.update_limits(observation, now_);
  }

  /// Runs workers for which a frame costs 25 us and a byte 1 ns. Without a limit, the default flows need 2.7 cores.
  void run_workers(double core_count, Duration duration) {
    const auto get_rate = [](std::uint16_t limit) { return limit > 0 ? limit : 60.0; };
    for (const Timestamp end_time = now_ + duration; now_ < end_time;) {
      const double frame_rate = (static_cast<double>(flows_.light_count) * get_rate(get_limits().light)) +
                                (static_cast<double>(flows_.heavy_count) * get_rate(get_limits().heavy));
      const WireRate rate =
          std::min(limiter_.get_rate_limit(), WireRate::from_mbps(16) * static_cast<double>(flows_.heavy_count));
      load_ = ((frame_rate * 25e-6) + (rate.bytes_per_second * 1e-9)) / core_count;
      update_limits({.utilization = std::min(load_, 1.0),
                     .worst = {.saturated_fraction = load_ > 1 ? 1.0 : 0.0},
                     .sent_rate = rate / std::max(load_, 1.0)});
    }
  }

  [[nodiscard]] double get_limit_mbps() const { return limiter_.get_rate_limit().to_mbps(); }
  [[nodiscard]] FrameRateLimits get_limits() const { return limiter_.get_frame_rate_limits(); }

  Timestamp now_{10s};
  FlowMix flows_{.light_count = 400, .heavy_count = 600};
  double load_ = 0;
  CpuLimiter limiter_{WireRate::from_mbps(9'600)};
  SessionLimiter sessions_;
};

TEST_F(CpuLimiterTest, BusyWorkersThatKeepUpLimitNothing) {
  run_workers(2.9, 5s);
  EXPECT_FALSE(get_limits().is_limiting);
  EXPECT_EQ(get_limit_mbps(), 9'600);
  EXPECT_EQ(sessions_.get_limit(), SessionLimiter::kNoLimit);
}

TEST_F(CpuLimiterTest, SaturatedWorkersThatSendAlmostNothingLowerLightFrameRateWithinASecond) {
  const auto run_saturated_workers = [&](double sent_fraction) {
    limiter_ = CpuLimiter(WireRate::from_mbps(9'600));
    for (int update_index = 0; update_index < 25; ++update_index) {
      update_limits({.utilization = 1,
                     .worst = {.saturated_fraction = 1, .input_delay = 10ms},
                     .sent_rate = limiter_.get_rate_limit() * sent_fraction});
    }
  };
  run_saturated_workers(0.9);
  EXPECT_EQ(get_limits().light, 0);
  run_saturated_workers(0.05);
  EXPECT_EQ(get_limits().light, 15);
}

TEST_F(CpuLimiterTest, SlightShortageLowersOnlyHeavyFrameRate) {
  run_workers(2.6, 8s);
  EXPECT_EQ(get_limit_mbps(), 9'600);
  EXPECT_NEAR(get_limits().heavy, 36, 2);
  EXPECT_EQ(get_limits().light, 0);
  EXPECT_NEAR(load_, 0.9, 0.01);
}

TEST_F(CpuLimiterTest, HalfOfTheCpuTimeKeepsLightFrameRate) {
  run_workers(1.35, 8s);
  EXPECT_EQ(get_limits().heavy, 15);
  EXPECT_EQ(get_limits().light, 0);
  EXPECT_GT(get_limit_mbps(), 3'120);  // What a utilization of 0.9 would carry.
  EXPECT_LT(load_, 0.99);
}

TEST_F(CpuLimiterTest, LightFrameRateFallsQuicklyWithoutHeavyFlows) {
  flows_ = {.light_count = 1'000};
  run_workers(0.75, 1500ms);
  EXPECT_NEAR(get_limits().light, 30, 6);
}

TEST_F(CpuLimiterTest, EveryLimitEndsWithShortage) {
  run_workers(0.7, 5s);
  EXPECT_GT(get_limits().light, 0);
  run_workers(8, 2s);
  EXPECT_FALSE(get_limits().is_limiting);
  EXPECT_EQ(get_limit_mbps(), 9'600);
  EXPECT_EQ(sessions_.get_limit(), SessionLimiter::kNoLimit);
}

TEST_F(CpuLimiterTest, ShortBacklogLowersRateOnlyWhileItLasts) {
  run_workers(1.5, 8s);
  const double steady_mbps = get_limit_mbps();
  for (int index = 0; index < 6; ++index) {
    update_limits({.utilization = 1,
                   .worst = {.saturated_fraction = 1, .input_delay = 50ms},
                   .sent_rate = limiter_.get_rate_limit()});
  }
  EXPECT_LT(get_limit_mbps(), steady_mbps * 0.6);
  run_workers(1.5, 50ms);
  EXPECT_GT(get_limit_mbps(), steady_mbps * 0.7);
  EXPECT_EQ(get_limits().light, 0);
}

TEST_F(CpuLimiterTest, SessionLimitStopsSteadyLoginsBeforeOverload) {
  for (flows_ = {}; flows_.light_count < std::min<std::size_t>(sessions_.get_limit(), 1'000); flows_.light_count += 5) {
    run_workers(0.75, 50ms);
  }
  EXPECT_NEAR(flows_.light_count, 430, 40);  // The CPU time carries 500.
}

TEST_F(CpuLimiterTest, SessionLimitFollowsOnlyLastingOverload) {
  flows_ = {.light_count = 1'000};
  run_workers(0.75, 1s);
  EXPECT_EQ(sessions_.get_limit(), SessionLimiter::kNoLimit);
  run_workers(0.75, 4s);
  EXPECT_NEAR(sessions_.get_limit(), 400, 20);  // 80% of 0.75 cores, at 1.5 ms a second each.
  flows_ = {.light_count = 350};
  run_workers(0.75, 4s);
  EXPECT_NEAR(sessions_.get_limit(), 400, 20);
}

TEST_F(CpuLimiterTest, SessionsWaitOnlyForLargeBurstThatStallsWorkers) {
  update_limits({.worst = {.stall_fraction = 0.01, .opened_stream_count = 100}});
  update_limits({.worst = {.stall_fraction = 0.01, .opened_stream_count = 100}});
  EXPECT_LT(limiter_.get_session_start_time(), now_);
  update_limits({.worst = {.stall_fraction = 0.02, .opened_stream_count = 100}});
  EXPECT_GT(limiter_.get_session_start_time(), now_);
  run_workers(8, 150ms);
  EXPECT_LT(limiter_.get_session_start_time(), now_);
}

TEST(CpuMeterTest, ReportsBusiestThreadOrQuotaWithoutLostTime) {
  CpuMeter meter(2);
  meter.add_busy_time(0, 20ms);
  meter.add_busy_time(1, 15ms);
  meter.add_lost_time(1, 25ms);
  EXPECT_DOUBLE_EQ(meter.take_utilization(50ms), 0.6);
  meter.add_busy_time(0, 300ms);
  EXPECT_DOUBLE_EQ(meter.take_utilization(50ms), 1);
  meter.set_quota_utilization(0.7);
  EXPECT_DOUBLE_EQ(meter.take_utilization(50ms), 0.7);
}

}  // namespace
}  // namespace vuora
