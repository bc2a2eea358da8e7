// Just after a failover, a desktop has no standby with whose stalls it can compare the primary's.

#include <gtest/gtest.h>

#include "core/session/gateway/test_fleet.h"

namespace vuora {
namespace {

/// The parameter is the fault's duration in milliseconds.
class MissingStandbyTest : public testing::TestWithParam<int> {
 protected:
  void SetUp() override {
    fleet_.desktop_delay = 2ms;
    fleet_.start_client();
    fleet_.run_for(2s);
    const GatewayId failed_id = event_.gateway_id;
    fleet_.set_gateway_cut(failed_id, true);
    for (int step = 0; step < 200 && (event_.gateway_id == failed_id || event_.state != SessionState::active); ++step) {
      fleet_.run_for(10ms);
    }
    ASSERT_EQ(event_.cause, "gateway_silent");
  }

  TestFleet fleet_{3};
  FleetDesktop& desktop_ = fleet_.start_desktop();
  const SessionEvent& event_ = desktop_.last_event;
};

TEST_P(MissingStandbyTest, OutageOfTheDesktopsLinkMovesNoSession) {
  const Epoch epoch = event_.epoch;
  desktop_.is_link_down = true;
  fleet_.run_for(GetParam() * 1ms);
  desktop_.is_link_down = false;
  fleet_.run_for(4s);

  EXPECT_EQ(event_.state, SessionState::active);
  EXPECT_EQ(event_.epoch, epoch) << event_.cause;
}

TEST_P(MissingStandbyTest, SessionLeavesGatewayWhoseStreamStallsRepeatedly) {
  const GatewayId gateway_id = event_.gateway_id;
  for (const Timestamp end_time = fleet_.get_time() + 3s; fleet_.get_time() < end_time; fleet_.run_for(10ms)) {
    if ((end_time - fleet_.get_time()) % 1500ms == 0ns) desktop_.stall_streams(gateway_id, GetParam() * 1ms);
  }

  EXPECT_EQ(event_.state, SessionState::active);
  EXPECT_NE(event_.gateway_id, gateway_id);
}

INSTANTIATE_TEST_SUITE_P(Durations, MissingStandbyTest, testing::Values(500, 700, 800, 1'000, 1'400));

using MissingStandbyBackoffTest = MissingStandbyTest;

// TCP's third retransmission is due after 1.4 s, so another gateway answers first.
TEST_P(MissingStandbyBackoffTest, OutageOfTheDesktopsLinkBlamesNoGateway) {
  const FrameIndex first_index = desktop_.session->get_next_frame_index();
  desktop_.stall_streams(event_.gateway_id, 1'450ms);
  desktop_.is_link_down = true;
  fleet_.run_for(GetParam() * 1ms);
  desktop_.is_link_down = false;
  fleet_.run_for(3s);

  EXPECT_EQ(event_.state, SessionState::active);
  for (const auto& [index, reason] : fleet_.clients.back().loss_reasons) {
    ASSERT_TRUE(index < first_index || reason != LossReason::gateway_failed) << "frame " << index;
  }
}

TEST_P(MissingStandbyBackoffTest, SilenceOfOnlyThePrimaryIsItsFailure) {
  const FrameIndex first_index = desktop_.session->get_next_frame_index();
  desktop_.stall_streams(event_.gateway_id, 1'450ms + (GetParam() * 1ms));
  fleet_.run_for(3s);

  EXPECT_EQ(fleet_.clients.back().loss_reasons.find(first_index)->second, LossReason::gateway_failed);
}

// A shorter outage that drops the first dial also delays the answer until that dial's repetition, after 0.85 s.
INSTANTIATE_TEST_SUITE_P(Durations, MissingStandbyBackoffTest, testing::Values(850, 1'000, 1'400));

}  // namespace
}  // namespace vuora
