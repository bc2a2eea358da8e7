#include "core/scheduler/lead_planner.h"

#include <gtest/gtest.h>

namespace vuora {
namespace {

/// The share is 1,000 bytes per millisecond, so 1,000 bytes of lead are 0.1% of a window.
class LeadPlannerTest : public testing::Test {
 protected:
  /// Lets virtual time advance at the share, while the tag keeps `lead` over it.
  void hold_lead(VirtualTime lead, Duration duration) {
    for (const Timestamp end_time = reference_.now + duration; reference_.now < end_time;) {
      reference_.now += ShareWindow::kStep;
      reference_.virtual_time += compute_service(reference_.share, ShareWindow::kStep);
      tag_ = reference_.virtual_time + lead;
      planner_.record_step(tag_, reference_);
    }
  }

  VirtualTime plan_frame(std::int64_t size, Duration time_left) {
    planner_.set_frame({WireBytes{size}, reference_.now + time_left, reference_.share, true}, 1);
    return planner_.plan_lead(tag_, reference_);
  }

  [[nodiscard]] bool is_rejected(Duration time_left) const {
    return planner_.has_rejected_frame(reference_.now + time_left);
  }

  LeadReference reference_{.now = Timestamp{10s}, .share = {1e6}, .max_lag = 33'000};
  VirtualTime tag_ = 0;
  LeadPlanner planner_{tag_, reference_, false};
};

TEST_F(LeadPlannerTest, FrameThatFitsTheShareBorrowsNothing) {
  EXPECT_EQ(plan_frame(150'000, 230ms), 0);
  EXPECT_FALSE(is_rejected(230ms));
}

TEST_F(LeadPlannerTest, FrameBorrowsWhatItLacksBeforeItsDeadline) {
  EXPECT_GE(plan_frame(40'000, 20ms), 20'000);
  EXPECT_FALSE(is_rejected(20ms));
}

TEST_F(LeadPlannerTest, RejectedFrameLendsServiceThatAdmitsTheNextFrame) {
  const VirtualTime lead = plan_frame(280'000, 230ms);
  EXPECT_TRUE(is_rejected(230ms));
  EXPECT_LT(lead, -20'000);
  hold_lead(lead, 100ms);
  plan_frame(280'000, 230ms);
  EXPECT_FALSE(is_rejected(230ms));
}

TEST_F(LeadPlannerTest, RejectsNewFrameBeforeOneThatIsNearlySent) {
  hold_lead(40'000, 100ms);
  plan_frame(230'000, 230ms);
  EXPECT_TRUE(is_rejected(230ms));
  plan_frame(30'000, 30ms);
  EXPECT_FALSE(is_rejected(30ms));
}

TEST_F(LeadPlannerTest, RejectedFrameIsSentWhenItsWindowWouldFallShort) {
  hold_lead(45'000, 200ms);
  hold_lead(0, 900ms);
  // A stall of 40 ms and a turn of 13 ms must still fit the tolerance of 100 ms.
  EXPECT_GE(plan_frame(400'000, 230ms), 45'000 - 47'000);
  EXPECT_TRUE(is_rejected(230ms));
}

TEST_F(LeadPlannerTest, LoanIsRepaidLateButWithinTheFirstWindow) {
  hold_lead(0, 20ms);
  planner_.add_loan(200'000);
  hold_lead(0, 280ms);
  EXPECT_EQ(plan_frame(10'000, 230ms), 0);
  hold_lead(0, 700ms);
  EXPECT_LE(200'000 + plan_frame(10'000, 230ms), 60'000);
}

}  // namespace
}  // namespace vuora
