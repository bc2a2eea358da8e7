// Epochs that keep the decoder's references: planned moves and reroutes.

#include <fmt/format.h>
#include <gmock/gmock.h>

#include "lab/records/connection_rows.h"
#include "support/simulated_run.h"

namespace vuora {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

constexpr int kReroutedSessionCount = 4;
constexpr std::string_view kStallEvent = "{at_s = 3, action = 'pause_gateway', gateway = 0, duration_s = 0.2}";
constexpr std::string_view kSilentKillEvent = "{at_s = 3, action = 'kill_gateway', gateway = 0, silent = true}";

class RerouteTest : public testing::Test {
 protected:
  /// The sessions start on gateway 0.
  void simulate_events(std::string_view events, std::string_view group_keys = "", std::string_view trace = "idle",
                       int gateway_count = 2) {
    run_.emplace(
        fmt::format("duration_s = 7\ncluster.gateway_count = {}\nevents = [{}]\n[[groups]]\nname = 'users'\n"
                    "session_count = {}\ngateway = 0\ntrace = 'traces/{}.csv'\n{}",
                    gateway_count, events, kReroutedSessionCount, trace, group_keys));
    EXPECT_THAT(run_->get_failures(), IsEmpty());
  }

  /// Expects the causes that each desktop reports after its start.
  void expect_causes(const testing::Matcher<std::vector<std::string>>& matcher) const {
    std::vector<std::vector<std::string>> causes(kReroutedSessionCount);
    for (const StateRow& row : run_->read_rows<StateRow>()) {
      if (row.role == Role::desktop && row.state == SessionState::active && row.time > 2s)
        causes[row.session_id].emplace_back(row.get_cause());
    }
    EXPECT_THAT(causes, testing::Each(matcher));
  }

  [[nodiscard]] std::int64_t count_lost_frames() const {
    return std::ranges::count_if(run_->read_rows<OutcomeRow>(), [](const OutcomeRow& row) {
      return row.time > 2s && !row.is_shown && row.reason != LossReason::encoder_skipped;
    });
  }

  /// The traces' own keyframes are smaller.
  [[nodiscard]] std::int64_t count_keyframes() const {
    return std::ranges::count_if(run_->read_rows<CapturedRow>(), [](const CapturedRow& row) {
      return row.capture_time > 2s && row.is_keyframe && row.size_bytes > 20'000;
    });
  }

  [[nodiscard]] double find_longest_freeze_ms() const {
    std::vector<Duration> show_times(kReroutedSessionCount);
    Duration freeze{};
    for (const OutcomeRow& row : run_->read_rows<OutcomeRow>()) {
      if (!row.is_shown) continue;
      const Duration gap = row.time - std::exchange(show_times[row.session_id], row.time);
      if (row.time > 2s) freeze = std::max(freeze, gap);
    }
    return to_milliseconds(freeze);
  }

  std::optional<SimulatedRun> run_;
};

TEST_F(RerouteTest, DrainNeedsNoKeyframeAndLosesNoFrame) {
  simulate_events("{at_s = 3, action = 'drain_gateway', gateway = 0}");
  expect_causes(ElementsAre("drain"));
  EXPECT_EQ(count_keyframes(), 0);
  EXPECT_EQ(count_lost_frames(), 0);
  EXPECT_LE(find_longest_freeze_ms(), 70);
}

TEST_F(RerouteTest, DrainLeavesStaticScreenAlone) {
  simulate_events("{at_s = 3, action = 'drain_gateway', gateway = 0}", "monitor_count = 2", "static");
  expect_causes(ElementsAre("drain"));
  EXPECT_EQ(count_keyframes(), 0);
}

TEST_F(RerouteTest, SilentDeathLosesNoFrameAndEndsWithOneKeyframe) {
  simulate_events(kSilentKillEvent);
  expect_causes(ElementsAre("reroute", "gateway_silent"));
  EXPECT_EQ(count_keyframes(), kReroutedSessionCount);
  EXPECT_EQ(count_lost_frames(), 0);
  EXPECT_LE(find_longest_freeze_ms(), 200);
}

TEST_F(RerouteTest, ResetLosesNoFrame) {
  simulate_events("{at_s = 3, action = 'kill_gateway', gateway = 0}", "monitor_count = 2");
  expect_causes(ElementsAre("connection_closed"));
  EXPECT_EQ(count_keyframes(), 2 * kReroutedSessionCount);
  EXPECT_EQ(count_lost_frames(), 0);
}

TEST_F(RerouteTest, SessionReturnsAfterStallAndIsNoMove) {
  simulate_events(kStallEvent, "link.delay_ms = 40");
  expect_causes(ElementsAre("reroute", "reroute_return"));
  EXPECT_EQ(count_keyframes(), 0);
  EXPECT_EQ(count_lost_frames(), 0);
  EXPECT_THAT(run_->get_report(), testing::Not(testing::HasSubstr("max_moves_per_session")));
}

TEST_F(RerouteTest, CursorOnStaticScreenStartsReroute) {
  simulate_events(kSilentKillEvent, "cursor_hz = 60", "static");
  expect_causes(ElementsAre("reroute", "gateway_silent"));
}

TEST_F(RerouteTest, CutFromTheClientsLosesNoFrame) {
  simulate_events("{at_s = 3, action = 'partition', gateway = 0, side = 'clients', duration_s = 3}");
  expect_causes(ElementsAre("reroute", "client_report"));
  EXPECT_EQ(count_lost_frames(), 0);
  EXPECT_LE(find_longest_freeze_ms(), 150);
}

TEST_F(RerouteTest, StallsOf40MillisecondsRerouteNothing) {
  simulate_events(
      "{at_s = 2.5, action = 'pause_gateway', gateway = 0, duration_s = 0.04, repeat_every_s = 0.313, "
      "repeat_count = 12}");
  expect_causes(IsEmpty());
}

TEST_F(RerouteTest, LostMessagesOfTheDesktopRerouteNothing) {
  simulate_events("{at_s = 2, action = 'set_ingest', gateway = 0, loss_percent = 1.5}", "", "call_center");
  expect_causes(IsEmpty());
}

TEST_F(RerouteTest, RadioHoldsRerouteNothing) {
  simulate_events("", "link = {hold_ms = 150, hold_interval_ms = 700, jitter_ms = 10}");
  expect_causes(IsEmpty());
}

TEST_F(RerouteTest, StallOfEveryGatewayReroutesNothing) {
  simulate_events(
      fmt::format("{}, {{at_s = 3, action = 'pause_gateway', gateway = 1, duration_s = 0.2}}", kStallEvent));
  expect_causes(IsEmpty());
}

TEST_F(RerouteTest, UndoesRerouteThatDoesNotReachTheClient) {
  simulate_events(fmt::format("{}, {{at_s = 2.9, action = 'partition', gateway = 1, side = 'clients', duration_s = 4}}",
                              kStallEvent),
                  "link.delay_ms = 40");
  expect_causes(ElementsAre("reroute", "reroute_return"));
  EXPECT_LE(find_longest_freeze_ms(), 700);
}

TEST_F(RerouteTest, BacksOffFromSecondStall) {
  simulate_events(
      fmt::format("{}, {{at_s = 5.5, action = 'pause_gateway', gateway = 0, duration_s = 0.2}}", kStallEvent),
      "link.delay_ms = 40");
  expect_causes(ElementsAre("reroute", "reroute_return"));
}

TEST_F(RerouteTest, SessionSurvivesDeathOfTheGatewayThatItWasReroutedTo) {
  simulate_events(fmt::format("{}, {{at_s = 3.25, action = 'kill_gateway', gateway = 1}}", kStallEvent),
                  "link.delay_ms = 40");
  expect_causes(ElementsAre("reroute", "connection_closed"));
}

TEST_F(RerouteTest, ReturnsWithKeyframeFromGatewayThatDiesSilently) {
  simulate_events(fmt::format("{}, {{at_s = 3.3, action = 'kill_gateway', gateway = 1, silent = true}}", kStallEvent));
  expect_causes(ElementsAre("reroute", "reroute_return"));
  EXPECT_GE(count_keyframes(), kReroutedSessionCount);
  EXPECT_LE(find_longest_freeze_ms(), 300);
}

TEST_F(RerouteTest, StaysAwayFromGatewayThatEchoesAgainButIsCutFromTheClients) {
  simulate_events(fmt::format(
      "{}, {{at_s = 3.1, action = 'partition', gateway = 0, side = 'clients', duration_s = 1.5}}", kStallEvent));
  expect_causes(ElementsAre("reroute", "client_report"));
}

TEST_F(RerouteTest, StaysAwayFromGatewayThatKeepsStalling) {
  simulate_events(
      "{at_s = 2.5, action = 'pause_gateway', gateway = 0, duration_s = 0.2, repeat_every_s = 0.5, repeat_count = 9}");
  expect_causes(ElementsAre("reroute", "gateway_degraded"));
}

}  // namespace
}  // namespace vuora
