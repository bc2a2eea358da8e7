#include "core/session/endpoint/common/echo_monitor.h"

#include <gtest/gtest.h>

#include "core/session/endpoint/client/echo_loss_counter.h"

namespace vuora {
namespace {

class EchoMonitorTest : public testing::Test {
 protected:
  EchoMonitorTest() { monitor_.record_echo(now_ - 1ms, now_); }

  void run_for(Duration duration, bool has_other_echoes = true) {
    for (const Timestamp end_time = now_ + duration; now_ < end_time;) {
      now_ += 10ms;
      monitor_.advance_time(now_);
      if (has_other_echoes) monitor_.record_other_echo(now_);
    }
  }

  Timestamp now_{100s};
  EchoMonitor monitor_;
};

TEST_F(EchoMonitorTest, CountsSilenceFromWhenEchoIsDue) {
  monitor_.record_heartbeat(600ms, now_);
  run_for(650ms);
  EXPECT_FALSE(monitor_.is_overdue());
  run_for(kMaxLoneStall);
  EXPECT_TRUE(monitor_.is_overdue());
  EXPECT_FALSE(monitor_.is_silent());
  run_for(200ms);
  EXPECT_TRUE(monitor_.has_failed());
}

TEST_F(EchoMonitorTest, BlamesNoGatewayForOwnOutage) {
  monitor_.record_heartbeat(1s, now_);
  run_for(1s);
  run_for(3s, false);
  run_for(100ms);
  EXPECT_TRUE(monitor_.is_silent());
  EXPECT_FALSE(monitor_.has_failed());
}

TEST_F(EchoMonitorTest, GivesAGatewayASecondToFollowTheOthersAfterAStallOfTheFleet) {
  monitor_.record_heartbeat(0s, now_);
  run_for(3s, false);
  monitor_.set_tolerance(3480ms);
  EXPECT_FALSE(monitor_.is_overdue());
  run_for(950ms);
  EXPECT_FALSE(monitor_.has_failed());
  run_for(100ms);
  EXPECT_TRUE(monitor_.has_failed());
}

TEST_F(EchoMonitorTest, RecordsStallsButNotOwnPauses) {
  for (const Duration duration : {200ms, 300ms}) {
    monitor_.record_heartbeat({}, now_);
    run_for(duration);
    monitor_.record_echo(now_ - duration, now_);
    run_for(100ms);
  }
  monitor_.record_heartbeat({}, now_);
  now_ += 1s;
  monitor_.advance_time(now_);
  EXPECT_FALSE(monitor_.is_silent());
  monitor_.record_echo(now_ - 1s, now_ + 1ms);

  EXPECT_EQ(monitor_.summarize_stalls(2s, now_).total, 500ms);
  EXPECT_EQ(monitor_.summarize_stalls(2s, now_).longest, 300ms);
  EXPECT_EQ(monitor_.summarize_stalls(1200ms, now_).total, 100ms);
}

TEST(EchoLossCounterTest, ComparesOnlyUpToRequestThatBothGatewaysEchoed) {
  const auto create_echo = [](std::uint32_t count) {
    return ClientEcho{.echoed_client_time = Timestamp{count * 5ms}, .requests = {count, count}, .probe_count = count};
  };
  EchoLossCounter primary;
  EchoLossCounter standby;
  primary.record_echo(create_echo(1), true);
  standby.record_echo(create_echo(1), true);
  primary.compare_losses(standby, 7);
  // An outage of the client's connection ends, and the primary's echo is the first to arrive.
  primary.record_echo(create_echo(61), true);
  primary.compare_losses(standby, 7);
  const ComparedCounts& counts = primary.get_comparison()[PathDirection::downstream];
  EXPECT_EQ(counts.tested.count_losses(), 0);

  standby.record_echo(create_echo(62), true);
  primary.record_echo(create_echo(62), true);
  primary.record_echo(create_echo(62), true);
  primary.compare_losses(standby, 7);
  EXPECT_EQ(counts.tested.sent_count, 61);
  EXPECT_EQ(counts.tested.count_losses(), 59);
  EXPECT_EQ(counts.reference.count_losses(), 60);
}

}  // namespace
}  // namespace vuora
