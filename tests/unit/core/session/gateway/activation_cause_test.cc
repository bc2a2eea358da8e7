// The causes of moves. The process tests of the same cases cannot assert them on a host that stalls.

#include <gmock/gmock.h>

#include "core/session/gateway/test_fleet.h"

namespace vuora {
namespace {

class ActivationCauseTest : public testing::Test {
 protected:
  void SetUp() override {
    fleet_.run_for(3s);
    first_event_ = desktop_.last_event;
    ASSERT_EQ(first_event_.state, SessionState::active);
    ASSERT_EQ(first_event_.cause, "session_start");
  }

  /// Runs for `duration`, and returns the cause of each activation since the first.
  std::vector<std::string_view> collect_causes(Duration duration) {
    for (const Timestamp end_time = fleet_.get_time() + duration; fleet_.get_time() < end_time;) {
      const Epoch previous_epoch = desktop_.last_event.epoch;
      fleet_.run_for(1ms);
      const auto& event = desktop_.last_event;
      if (event.state == SessionState::active && event.epoch != previous_epoch) causes_.push_back(event.cause);
    }
    return causes_;
  }

  [[nodiscard]] bool has_moved() const { return desktop_.last_event.gateway_id != first_event_.gateway_id; }

  TestFleet fleet_{2};
  FleetDesktop& desktop_ = fleet_.start_desktop();
  FleetClient& client_ = fleet_.start_client();
  SessionEvent first_event_;
  std::vector<std::string_view> causes_;
};

TEST_F(ActivationCauseTest, DrainMovesTheSessionOnce) {
  fleet_.get_gateway(first_event_.gateway_id).get_core().start_drain();
  EXPECT_THAT(collect_causes(5s), testing::ElementsAre("drain"));
  EXPECT_TRUE(has_moved());
}

TEST_F(ActivationCauseTest, NewClientActivatesTheSessionOnce) {
  fleet_.start_client();
  EXPECT_THAT(collect_causes(5s), testing::ElementsAre("client_changed"));
  EXPECT_EQ(client_.last_event.cause, "replaced");
}

TEST_F(ActivationCauseTest, SilentGatewayIsLeftOnceAndOnlyAfterATimeout) {
  fleet_.set_gateway_cut(first_event_.gateway_id, true);
  EXPECT_THAT(collect_causes(300ms), testing::IsEmpty());
  EXPECT_THAT(collect_causes(5s), testing::ElementsAre("gateway_silent"));
  EXPECT_TRUE(has_moved());
}

}  // namespace
}  // namespace vuora
