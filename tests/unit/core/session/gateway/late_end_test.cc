// What the ends of a session cost a fleet while their hosts are short of CPU time.

#include <gtest/gtest.h>

#include "core/session/gateway/test_fleet.h"

namespace vuora {
namespace {

class LateEndTest : public testing::Test {
 protected:
  LateEndTest() {
    fleet_.desktop_delay = 10ms;
    fleet_.run_for(3s);
  }

  /// Lets `end` run for 10 ms in each 600.
  void starve_end(FleetEnd& end, Duration duration) {
    for (const Timestamp end_time = fleet_.get_time() + duration; fleet_.get_time() < end_time;) {
      end.is_paused = true;
      fleet_.run_for(590ms);
      end.is_paused = false;
      fleet_.run_for(10ms);
    }
  }

  [[nodiscard]] std::size_t count_dials() const { return desktop_.dial_count + client_.dial_count; }

  void expect_no_dial_or_move(FleetEnd& end) {
    const Epoch epoch = client_.last_event.epoch;
    starve_end(end, 3s);  // Its first pauses look like a cut to the other end.
    const std::size_t dial_count = count_dials();
    starve_end(end, 20s);
    EXPECT_EQ(count_dials(), dial_count);

    fleet_.run_for(2s);
    EXPECT_EQ(client_.last_event.state, SessionState::active);
    EXPECT_EQ(client_.last_event.epoch, epoch);
    const auto is_shown = [](const auto& outcome) { return !outcome.second; };
    EXPECT_TRUE(std::any_of(client_.loss_reasons.rbegin(), std::next(client_.loss_reasons.rbegin(), 60), is_shown));
  }

  /// Cuts the client off from five primaries in turn, for 1.5 s each. The desktop pauses for `pause` in each 100 ms.
  Epoch count_moves_after_cuts(Duration pause) {
    const auto run_unsteadily = [&](int period_count) {
      for (int index = 0; index < period_count; ++index) {
        desktop_.is_paused = true;
        fleet_.run_for(pause);
        desktop_.is_paused = false;
        fleet_.run_for(100ms - pause);
      }
    };
    const Epoch epoch = client_.last_event.epoch;
    for (int count = 0; count < 5; ++count) {
      TestGateway& primary = fleet_.get_gateway(client_.last_event.gateway_id);
      primary.filter_packet = [](const TestPacket& packet) { return !packet.is_datagram; };
      run_unsteadily(15);
      primary.filter_packet = [](const TestPacket&) { return true; };
      run_unsteadily(40);
    }
    return client_.last_event.epoch - epoch;
  }

  TestFleet fleet_{12};
  FleetDesktop& desktop_ = fleet_.start_desktop();
  FleetClient& client_ = fleet_.start_client();
};

TEST_F(LateEndTest, StarvedClientCausesNoFurtherDialOrMove) { expect_no_dial_or_move(client_); }

TEST_F(LateEndTest, StarvedDesktopCausesNoFurtherDialOrMove) { expect_no_dial_or_move(desktop_); }

TEST_F(LateEndTest, StarvedClientStillLeavesADeadGateway) {
  starve_end(client_, 5s);
  const GatewayId primary = client_.last_event.gateway_id;
  fleet_.set_gateway_cut(primary, true);
  starve_end(client_, 4s);

  EXPECT_EQ(client_.last_event.state, SessionState::active);
  EXPECT_NE(client_.last_event.gateway_id, primary);
}

TEST_F(LateEndTest, SessionLeavesEachPrimaryThatIsCutOffInACalmFleet) { EXPECT_EQ(count_moves_after_cuts(0ms), 5); }

TEST_F(LateEndTest, SessionStopsMovingWhileAllGatewaysAreUnsteady) { EXPECT_EQ(count_moves_after_cuts(70ms), 2); }

}  // namespace
}  // namespace vuora
