// An old client that returns does not disturb its successor.

#include <gtest/gtest-spi.h>

#include "core/session/gateway/test_fleet.h"

namespace vuora {
namespace {

/// Returns how long a distant client without UDP needs to become active. A paused client that another one has replaced
/// resumes `resume_delay` after that start. Unless `receives_close`, its streams are reset as it resumes.
Duration measure_activation_delay(std::optional<Duration> resume_delay, bool receives_close = true) {
  TestFleet fleet(1);
  fleet.start_desktop();
  FleetClient& old_client = fleet.start_client();
  fleet.run_for(500ms);
  old_client.is_paused = true;
  FleetClient& second_client = fleet.start_client();
  fleet.run_for(500ms);
  second_client.kill_process();
  fleet.run_for(1s);

  FleetClient& successor = fleet.start_client();
  successor.is_tunnelled = true;
  Duration delay{};
  for (; successor.last_event.state != SessionState::active && delay < 5s; delay += 10ms) {
    if (delay == resume_delay) {
      old_client.is_paused = false;
      if (!receives_close) old_client.reset_streams(0);
    }
    // A link keeps the delay of its dial, and only the successor is distant.
    fleet.client_delay = old_client.is_paused || old_client.session->is_closed() ? 150ms : 0ms;
    fleet.run_for(10ms);
  }
  return delay;
}

TEST(ClientReplacementTest, HandoverOfReplacedClientDoesNotDelayItsSuccessor) {
  const Duration expected_delay = measure_activation_delay(std::nullopt);
  ASSERT_LT(expected_delay, 2s);

  for (Duration resume_delay = 100ms; resume_delay <= 500ms; resume_delay += 100ms) {
    EXPECT_EQ(measure_activation_delay(resume_delay), expected_delay) << "resume_delay " << resume_delay;
  }
}

// Until the successor has answered, its Hello may be a delayed one from an instance that has exited.
TEST(ClientReplacementTest, KnownBugOldClientThatMissedItsReplacementDelaysItsSuccessor) {
  const Duration expected_delay = measure_activation_delay(std::nullopt);
  Duration max_delay{};
  for (Duration resume_delay = 100ms; resume_delay <= 500ms; resume_delay += 100ms) {
    max_delay = std::max(max_delay, measure_activation_delay(resume_delay, false));
  }

  EXPECT_NONFATAL_FAILURE(EXPECT_LE(max_delay, expected_delay), "max_delay");
}

}  // namespace
}  // namespace vuora
