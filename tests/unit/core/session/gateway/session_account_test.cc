#include <gtest/gtest.h>

#include "core/session/gateway/test_gateway.h"

namespace vuora {
namespace {

/// Every token names the account "acme".
class SessionAccountTest : public testing::Test {
 protected:
  /// Each session offers 4 Mbps. Returns the wire rate of the gateway in the last of three seconds.
  double measure_mbps() {
    WireBytes start_size;
    for (int step = 0; step < 3'000; ++step) {
      if (step == 2'000) start_size = gateway_.get_status().uplink.sent;
      for (TestSession* session : sessions_) {
        if (step % 10 == 0) session->submit_frame(5'000, gateway_.get_time());
      }
      gateway_.run_step(1ms);
    }
    return ((gateway_.get_status().uplink.sent - start_size) / Duration{1s}).to_mbps();
  }

  void add_session() { sessions_.push_back(&gateway_.add_session()); }

  TestGateway gateway_{{.scheduler = {.uplink_rate = WireRate::from_mbps(100)}}};
  std::vector<TestSession*> sessions_;
};

TEST_F(SessionAccountTest, RunningSessionsFollowTheAccountsCap) {
  add_session();
  add_session();
  EXPECT_GT(measure_mbps(), 8);
  EXPECT_TRUE(gateway_.get_status().accounts.empty());
  gateway_.get_policy().account = {.name = "acme", .max_rate = WireRate::from_mbps(3)};
  EXPECT_NEAR(measure_mbps(), 3, 0.3);
  const GatewayStatus status = gateway_.get_status();
  ASSERT_EQ(status.accounts.size(), 1U);
  EXPECT_EQ(status.accounts[0].session_count, 2U);
  EXPECT_EQ(status.accounts[0].share, WireRate::from_mbps(3));
  EXPECT_EQ(status.sessions[0].bottleneck, Bottleneck::token_limit);
  gateway_.get_policy().account.reset();
  EXPECT_GT(measure_mbps(), 8);
}

TEST_F(SessionAccountTest, SessionLimitRefusesOnlyNewSessions) {
  add_session();
  add_session();
  measure_mbps();
  gateway_.get_policy().account = {.name = "acme", .max_sessions = 1};
  add_session();
  measure_mbps();
  EXPECT_EQ(gateway_.get_status().active_session_count, 2U);
  EXPECT_TRUE(sessions_.back()->client_endpoint.frame_latencies.empty());
  gateway_.get_policy().account = {.name = "acme", .max_sessions = 3};
  add_session();
  measure_mbps();
  EXPECT_EQ(gateway_.get_status().active_session_count, 3U);
}

TEST_F(SessionAccountTest, EndedSessionFreesItsSlot) {
  gateway_.get_policy().account = {.name = "acme", .max_sessions = 1};
  add_session();
  measure_mbps();
  add_session();
  measure_mbps();
  sessions_.front()->desktop->close_session(gateway_.get_time());
  sessions_.erase(sessions_.begin());
  measure_mbps();
  EXPECT_FALSE(sessions_.back()->client_endpoint.frame_latencies.empty());
}

}  // namespace
}  // namespace vuora
