#include <fmt/core.h>
#include <gmock/gmock.h>

#include <algorithm>

#include "support/simulated_run.h"

namespace vuora {
namespace {

/// The desktop is down from 1.5 s to 3.5 s, and gateway 1 is the standby.
std::string build_desktop_outage(std::string_view later_events) {
  return fmt::format(R"(
    duration_s = 6
    warmup_s = 1
    cluster = {{ gateway_count = 2 }}
    events = [{{ at_s = 1.5, action = "restart_desktops", group = "staff", duration_s = 2 }}, {}]
    [[groups]]
    name = "staff"
    session_count = 1
    trace = "traces/idle.csv"
    gateway = 0
    link = {{ capacity_mbps = 50, delay_ms = 20 }})",
                     later_events);
}

TEST(LedgerTailTest, HostLossKeepsAnEchoOver100MillisecondsOldThatNeitherEndCounted) {
  Duration echo_time = 3s;
  for (const WireRow& row : SimulatedRun(build_desktop_outage("")).read_rows<WireRow>()) {
    if (row.gateway == 1 && row.time > 1700ms) echo_time = std::min(echo_time, row.time);
  }
  ASSERT_LT(echo_time, 3s);
  const SimulatedRun run(build_desktop_outage(fmt::format(R"(
    {{ at_s = {}, action = "pause_clients", group = "staff", duration_s = 0.3 }},
    {{ at_s = {}, action = "kill_gateway", gateway = 1, silent = true }},
    {{ at_s = {}, action = "restart_clients", group = "staff", duration_s = 0.3 }},
    {{ at_s = 4, action = "start_gateway", gateway = 1, wipe = true }})",
                                                          to_seconds(echo_time + 1ms), to_seconds(echo_time + 102ms),
                                                          to_seconds(echo_time + 200ms))));
  EXPECT_THAT(run.get_failures(), testing::Each(testing::Not(testing::HasSubstr("ledger_"))));
}

}  // namespace
}  // namespace vuora
