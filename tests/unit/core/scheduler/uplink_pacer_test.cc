#include "core/scheduler/uplink_pacer.h"

#include <gtest/gtest.h>

namespace vuora {
namespace {

class UplinkPacerTest : public testing::Test {
 protected:
  /// Sends as a backlogged gateway would, and returns the mean rate in Mbps.
  double send_backlog(Duration duration, Duration wake_interval = 200us) {
    WireBytes total;
    pacer_.set_backlogged(true, now_);
    for (const Timestamp end_time = now_ + duration; now_ < end_time; now_ += wake_interval) {
      const WireBytes balance = pacer_.get_balance(now_);
      pacer_.charge_bytes(balance, now_);
      total += balance;
    }
    return (total / duration).to_mbps();
  }

  Timestamp now_{1s};
  UplinkPacer pacer_{{.uplink_rate = WireRate::from_mbps(10'000)}, 3500us, now_};
};

TEST_F(UplinkPacerTest, PacesAt96PercentOfUplink) { EXPECT_NEAR(send_backlog(10s), 9'600, 2); }

TEST_F(UplinkPacerTest, RepaysStallWithoutBurst) {
  send_backlog(1s);
  now_ += 40ms;
  EXPECT_NEAR(pacer_.get_debt(now_).count, 47'000'000, 500'000);
  EXPECT_LE(pacer_.get_balance(now_).count, 1'250'000);
  EXPECT_NEAR(send_backlog(1s), 9'936, 15);
  send_backlog(200ms);
  EXPECT_EQ(pacer_.get_debt(now_).count, 0);
  EXPECT_EQ(pacer_.get_forgiven_debt().count, 0);
}

TEST_F(UplinkPacerTest, LowerRateForgivesAndCountsDebt) {
  send_backlog(1s);
  now_ += 40ms;
  pacer_.set_pacing_rate(WireRate::from_mbps(5'000), WireRate::from_mbps(5'000), now_);
  EXPECT_NEAR(pacer_.get_forgiven_debt().count, 47'000'000, 500'000);
  EXPECT_NEAR(send_backlog(1s), 5'000, 10);
}

TEST_F(UplinkPacerTest, RateUnderUplinkLimitKeepsDebt) {
  send_backlog(1s);
  now_ += 40ms;
  pacer_.set_pacing_rate(WireRate::from_mbps(5'000), WireRate::from_mbps(9'600), now_);
  EXPECT_EQ(pacer_.get_forgiven_debt().count, 0);
  EXPECT_NEAR(send_backlog(1s), 5'200, 10);
}

TEST_F(UplinkPacerTest, ForgivesAndCountsDebtOverCap) {
  send_backlog(1s);
  now_ += 301ms;
  EXPECT_NEAR(pacer_.get_debt(now_).count, 60'000'000, 10);
  send_backlog(1ms);
  EXPECT_NEAR(pacer_.get_forgiven_debt().count, 300'000'000, 500'000);
}

TEST_F(UplinkPacerTest, KeepsPacingRateOnHostThatAlwaysWakesLate) {
  EXPECT_GT(send_backlog(1s, 3ms), 9'600 * 0.95);
  EXPECT_NEAR(send_backlog(3s, 3ms), 9'600, 10);
  now_ += 40ms;
  EXPECT_LE(pacer_.get_balance(now_), WireRate::from_mbps(10'000) * 3500us);
}

TEST_F(UplinkPacerTest, IdleTimeEarnsNoDebt) {
  now_ += 5s;
  pacer_.record_cycle(now_, now_);
  EXPECT_EQ(pacer_.get_debt(now_).count, 0);
  EXPECT_NEAR(send_backlog(1s), 9'600, 10);
}

}  // namespace
}  // namespace vuora
