#include <fmt/core.h>
#include <gmock/gmock.h>
#include <gtest/gtest-spi.h>

#include "support/simulated_run.h"

namespace vuora {
namespace {

/// Returns the failures of one session that shares a queue of `queue_ms` with eight downloads.
std::vector<std::string> simulate_standing_queue(int queue_ms, std::string_view events) {
  const SimulatedRun run(fmt::format(R"(
    duration_s = 20
    cluster = {{ gateway_count = 3 }}
    events = [{}]
    [[groups]]
    name = "users"
    session_count = 1
    gateway = 0
    trace = "traces/office.csv"
    link = {{ capacity_mbps = 50, cross_traffic_flows = 8, delay_ms = 4, queue_ms = {} }})",
                                     events, queue_ms));
  return run.get_failures();
}

TEST(StandingQueueTest, RestartedClientShowsNoFrameAfterDeadline) {
  for (const int queue_ms : {195, 280}) {
    const auto failures = simulate_standing_queue(queue_ms, R"(
      { at_s = 10, action = "restart_clients", group = "users", duration_s = 0.5 },
      { at_s = 15, action = "restart_clients", group = "users", duration_s = 0.5 })");
    EXPECT_THAT(failures, testing::IsEmpty()) << queue_ms << " ms";
  }
}

TEST(StandingQueueTest, FailoverShowsNoFrameAfterDeadline) {
  const auto failures = simulate_standing_queue(195, R"(
    { at_s = 10, action = "kill_gateway", gateway = 0 },
    { at_s = 15, action = "kill_gateway", gateway = 1 })");
  EXPECT_THAT(failures, testing::IsEmpty());
}

TEST(StandingQueueTest, LoginsBehindAnOfficesFullQueueLetItDrain) {
  const SimulatedRun run(R"(
    duration_s = 6
    [[groups]]
    name = "agents"
    session_count = 60
    ramp_s = 1
    trace = "traces/call_center.csv"
    link = { capacity_mbps = 40, sessions_per_link = 60, delay_ms = 10, queue_ms = 300 })");
  EXPECT_THAT(run.get_failures(), testing::IsEmpty());
}

TEST(StandingQueueTest, KnownBugSessionCannotResumeBehindQueueLongerThanDeadline) {
  const auto failures = simulate_standing_queue(400, R"({ at_s = 10, action = "kill_gateway", gateway = 0 })");
  EXPECT_THAT(failures, testing::Each(testing::Not(testing::ContainsRegex("show_deadline|true_reason"))));
  EXPECT_NONFATAL_FAILURE(EXPECT_THAT(failures, testing::IsEmpty()), "resume_time: broken");
}

}  // namespace
}  // namespace vuora
