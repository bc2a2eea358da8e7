#include "core/scheduler/keyframe_admission.h"

#include <gtest/gtest.h>

namespace vuora {
namespace {

class KeyframeAdmissionTest : public testing::Test {
 protected:
  Timestamp wait_for_grant(KeyframeAdmission& admission, Timestamp now) {
    while (!admission.poll_grant(capacity_, now)) now = admission.get_poll_time();
    return now;
  }

  static constexpr Timestamp kStartTime{10s};
  GrantPacer grant_pacer_{WireRate::from_mbps(9'600), 1, kStartTime};
  RecoveryCapacity capacity_{.rate = PayloadRate::from_mbps(90), .send_budget = 230ms, .session_count = 1'000};
};

TEST_F(KeyframeAdmissionTest, StaggersGrantsAtHalfThePacingRate) {
  Timestamp last_grant_time;
  for (int index = 0; index < 1'000; ++index) {
    KeyframeAdmission admission(grant_pacer_, false, PayloadBytes{300'000});
    last_grant_time = wait_for_grant(admission, kStartTime);
  }
  EXPECT_NEAR(to_milliseconds(last_grant_time - kStartTime), 540, 5);
}

TEST_F(KeyframeAdmissionTest, BudgetFitsSlowPath) {
  capacity_.rate = PayloadRate::from_mbps(3.5);
  KeyframeAdmission admission(grant_pacer_, true, {});
  const PayloadBytes budget = admission.poll_grant(capacity_, kStartTime).value_or(PayloadBytes{});
  EXPECT_GE(budget, kMinKeyframeBudget);
  EXPECT_LE(budget / capacity_.rate, capacity_.send_budget / 2);
}

TEST_F(KeyframeAdmissionTest, ResumingSessionGetsSmallBudgetOnEmptyGateway) {
  capacity_.session_count = 1;
  capacity_.is_resuming = true;
  EXPECT_EQ(KeyframeAdmission(grant_pacer_, true, {}).poll_grant(capacity_, kStartTime), PayloadBytes{80'000});
}

TEST_F(KeyframeAdmissionTest, WaitsUntilKeyframeStormHasEnded) {
  capacity_.rate = PayloadRate::from_mbps(20);
  KeyframeAdmission admission(grant_pacer_, false, {});
  for (const Duration offset : {0ms, 80ms}) admission.record_recovery_frame({300'000}, true, kStartTime + offset);
  EXPECT_EQ(wait_for_grant(admission, kStartTime + 90ms), kStartTime + 180ms);
}

TEST_F(KeyframeAdmissionTest, CoalescesRequestsUntilGrantTimesOut) {
  KeyframeAdmission admission(grant_pacer_, true, {});
  wait_for_grant(admission, kStartTime);
  EXPECT_EQ(wait_for_grant(admission, kStartTime + 17ms), kStartTime + 1s);
}

TEST_F(KeyframeAdmissionTest, GrantsOncePerSecondToEncoderThatIgnoredItsBudget) {
  capacity_.rate = PayloadRate::from_mbps(4);
  KeyframeAdmission admission(grant_pacer_, true, {});
  wait_for_grant(admission, kStartTime);
  EXPECT_TRUE(admission.record_recovery_frame(PayloadBytes{300'000}, true, kStartTime + 60ms));
  EXPECT_EQ(wait_for_grant(admission, kStartTime + 60ms), kStartTime + 1s);
}

TEST_F(KeyframeAdmissionTest, GrantsOversizedKeyframeAtOnceOnlyToStarvingFlow) {
  capacity_.rate = PayloadRate::from_mbps(4);
  for (const auto& [is_starving, expected_delay] : {std::pair{true, 200ms}, {false, 1000ms}}) {
    capacity_.is_starving = is_starving;
    KeyframeAdmission admission(grant_pacer_, false, {});
    const Timestamp grant_time = wait_for_grant(admission, kStartTime);
    admission.record_recovery_frame(PayloadBytes{300'000}, true, grant_time + 60ms);
    EXPECT_EQ(wait_for_grant(admission, grant_time + 200ms), grant_time + expected_delay);
  }
}

TEST_F(KeyframeAdmissionTest, StopsWaitingForTicketWhenFlowBecomesOverloaded) {
  KeyframeAdmission admission(grant_pacer_, true, {});
  const Timestamp now = wait_for_grant(admission, kStartTime) + 60ms;
  admission.record_recovery_frame(kMinKeyframeBudget, true, now);
  std::ignore = grant_pacer_.reserve_grant(grant_pacer_.get_grant_rate() * 1s, now);
  EXPECT_FALSE(admission.poll_grant(capacity_, now));
  capacity_.is_overloaded = true;
  EXPECT_EQ(wait_for_grant(admission, now), now + 50ms);
}

TEST_F(KeyframeAdmissionTest, GrantsDuringStormIfAnotherChainIsBroken) {
  capacity_.rate = PayloadRate::from_mbps(20);
  capacity_.has_broken_chain = true;
  KeyframeAdmission admission(grant_pacer_, false, {});
  for (const Duration offset : {0ms, 80ms}) admission.record_recovery_frame({300'000}, true, kStartTime + offset);
  EXPECT_EQ(wait_for_grant(admission, kStartTime + 90ms), kStartTime + 90ms);
}

}  // namespace
}  // namespace vuora
