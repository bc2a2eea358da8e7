#include "lab/runner/network_mode.h"

#include <gtest/gtest.h>

#include "core/base/error.h"
#include "support/inline_scenario.h"

namespace vuora {
namespace {

NetworkMode choose_mode(int session_count, const std::string& keys = "", const RunOptions& options = {}) {
  return choose_network_mode(parse_scenario("duration_s = 10\n" + keys +
                                            "\n[[groups]]\nname = 'a'\ntrace = 'traces/idle.csv'\nsession_count = " +
                                            std::to_string(session_count)),
                             options);
}

TEST(NetworkModeTest, KeepsRelayForSmallRunsAndFullUplinks) {
  EXPECT_EQ(choose_mode(500), NetworkMode::relay);
  EXPECT_EQ(choose_mode(1'000), NetworkMode::direct);
  EXPECT_EQ(choose_mode(1'000, "cluster.uplink_mbps = 1000"), NetworkMode::relay);
  EXPECT_EQ(choose_mode(3'000, "cluster.uplink_mbps = 1000"), NetworkMode::direct);
  EXPECT_EQ(choose_mode(2, "", {.hosts = {"a", "b"}}), NetworkMode::direct);
}

TEST(NetworkModeTest, NeverOmitsSlowerUplink) {
  const std::string event = "events = [{at_s = 1, action = 'set_uplink', gateway = 0, capacity_mbps = 100}]";
  EXPECT_EQ(choose_mode(3'000, event), NetworkMode::relay);
  EXPECT_THROW(choose_mode(2, event, {.hosts = {"a", "b"}}), InputError);
  EXPECT_THROW(choose_mode(2, event, {.network_mode = NetworkMode::direct}), InputError);
}

}  // namespace
}  // namespace vuora
