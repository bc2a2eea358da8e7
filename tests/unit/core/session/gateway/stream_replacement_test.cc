// A fault of a client's TCP stream blames no gateway and moves no session.

#include <gmock/gmock.h>
#include <gtest/gtest-spi.h>

#include <set>

#include "core/session/gateway/test_fleet.h"

namespace vuora {
namespace {

/// The parameter is the client's one-way delay in milliseconds.
class StreamReplacementTest : public testing::TestWithParam<int> {
 protected:
  static constexpr GatewayId kGatewayCount = 3;

  void start_session(bool is_tunnelled) {
    fleet_.client_delay = GetParam() * 1ms;
    client_.is_tunnelled = is_tunnelled;
    fleet_.run_for(4s);
    first_event_ = desktop_.last_event;
    ASSERT_EQ(client_.session->get_statistics().is_tunnelled, is_tunnelled);
  }

  void stall_all_streams(Duration duration) {
    for (GatewayId gateway_id = 0; gateway_id < kGatewayCount; ++gateway_id)
      client_.stall_streams(gateway_id, duration);
  }

  /// Returns the time until the client shows a frame that was captured after the call, or 5 s.
  Duration measure_resume_time() {
    const Timestamp start_time = fleet_.get_time();
    const FrameIndex index = desktop_.session->get_next_frame_index();
    while (fleet_.get_time() - start_time < 5s &&
           (client_.loss_reasons.rbegin()->first < index || client_.loss_reasons.rbegin()->second)) {
      fleet_.run_for(1ms);
    }
    return fleet_.get_time() - start_time;
  }

  void expect_same_gateway() {
    EXPECT_EQ(desktop_.last_event.state, SessionState::active);
    EXPECT_EQ(desktop_.last_event.gateway_id, first_event_.gateway_id);
    EXPECT_EQ(client_.session->get_statistics().lost_frame_counts[LossReason::gateway_failed], 0);
    EXPECT_EQ(desktop_.session->get_statistics().lost_frame_counts[LossReason::gateway_failed], 0);
  }

  TestFleet fleet_{kGatewayCount};
  FleetDesktop& desktop_ = fleet_.start_desktop();
  FleetClient& client_ = fleet_.start_client();
  SessionEvent first_event_;
};

TEST_P(StreamReplacementTest, TunnelResumesAtItsGatewayAfterOutageDespiteBackoff) {
  start_session(true);
  for (const Duration outage_duration : {700ms, 1100ms, 1600ms, 2400ms, 5000ms}) {
    for (const Duration standby_backoff : {0ms, 3000ms}) {
      SCOPED_TRACE(testing::Message() << outage_duration / 1ms << " ms, back-off " << standby_backoff / 1ms << " ms");
      stall_all_streams(outage_duration + standby_backoff);
      client_.stall_streams(first_event_.gateway_id, outage_duration + 3s);
      client_.is_link_down = true;
      fleet_.run_for(outage_duration);
      client_.is_link_down = false;

      EXPECT_LT(measure_resume_time(), 1500ms);
      fleet_.run_for(4s);
      expect_same_gateway();
    }
  }
}

TEST_P(StreamReplacementTest, TunnelResumesAtItsGatewayIfOnlyItsStreamStalls) {
  start_session(true);
  client_.stall_streams(first_event_.gateway_id, 1h);

  EXPECT_LT(measure_resume_time(), 2s);
  expect_same_gateway();
}

TEST_P(StreamReplacementTest, StandbysGetNewStreamsAfterOnlyThePrimarysTunnelStalled) {
  std::set<std::pair<GatewayId, StreamId>> used_streams;
  for (GatewayId gateway_id = 0; gateway_id < kGatewayCount; ++gateway_id) {
    fleet_.get_gateway(gateway_id).filter_packet = [&, gateway_id](const TestPacket& packet) {
      if (packet.is_datagram) used_streams.emplace(gateway_id, packet.stream_id);
      return true;
    };
  }
  start_session(true);
  const auto old_streams = used_streams;
  client_.stall_streams(first_event_.gateway_id, 1h);
  fleet_.run_for(4s);
  used_streams.clear();
  fleet_.run_for(2s);

  EXPECT_GE(used_streams.size(), 2);
  EXPECT_THAT(used_streams, testing::Each(testing::Not(testing::AnyOfArray(old_streams))));
}

TEST_P(StreamReplacementTest, TunnelKeepsItsStreamThroughTwoRetransmissionTimeouts) {
  start_session(true);
  client_.stall_streams(first_event_.gateway_id, 650ms);
  fleet_.run_for(3s);

  EXPECT_EQ(desktop_.last_event.epoch, first_event_.epoch);
}

TEST_P(StreamReplacementTest, TunnelLeavesGatewayThatCompletesOnlyHandshakes) {
  start_session(true);
  client_.stall_streams(first_event_.gateway_id, 1h);
  fleet_.get_gateway(first_event_.gateway_id).filter_packet = [](const TestPacket& packet) {
    return !packet.is_datagram;
  };

  EXPECT_LT(measure_resume_time(), 2s + (4 * fleet_.client_delay));
  EXPECT_NE(desktop_.last_event.gateway_id, first_event_.gateway_id);
}

TEST_P(StreamReplacementTest, ReconnectsToItsGatewayAfterNatReset) {
  start_session(false);
  client_.reset_streams(first_event_.gateway_id);
  fleet_.run_for(2s);

  EXPECT_EQ(client_.last_event.epoch, first_event_.epoch + 1);
  expect_same_gateway();
}

TEST_P(StreamReplacementTest, LeavesGatewayThatIsUnreachableAfterReset) {
  start_session(false);
  client_.unreachable_gateway_id = first_event_.gateway_id;
  client_.reset_streams(first_event_.gateway_id);
  fleet_.run_for(100ms);

  EXPECT_LT(measure_resume_time(), 1500ms);
  EXPECT_NE(desktop_.last_event.gateway_id, first_event_.gateway_id);
}

TEST_P(StreamReplacementTest, RedialsConnectionsThatPassOnlyIncomingDatagrams) {
  start_session(false);
  for (GatewayId gateway_id = 0; gateway_id < kGatewayCount; ++gateway_id) {
    fleet_.set_gateway_cut(gateway_id, gateway_id != first_event_.gateway_id);
  }
  stall_all_streams(1h);
  std::optional<StreamId> failed_stream_id;
  fleet_.get_gateway(first_event_.gateway_id).filter_packet = [&](const TestPacket& packet) {
    if (!packet.is_datagram || !packet.is_to_gateway) return true;
    if (!failed_stream_id) failed_stream_id = packet.stream_id;
    return packet.stream_id != failed_stream_id;
  };
  fleet_.run_for(4s);

  EXPECT_EQ(client_.last_event.epoch, first_event_.epoch + 1);
  expect_same_gateway();
}

TEST_P(StreamReplacementTest, ReplacesSilentlyDroppedStreamsOnce) {
  start_session(false);
  stall_all_streams(1h);
  fleet_.run_for(5s);
  EXPECT_EQ(client_.last_event.epoch, first_event_.epoch);
  fleet_.run_for(4s);
  EXPECT_EQ(client_.last_event.epoch, first_event_.epoch + 1);
  fleet_.run_for(10s);

  EXPECT_EQ(client_.last_event.epoch, first_event_.epoch + 1);
  expect_same_gateway();
}

TEST_P(StreamReplacementTest, ClientWithDeadStreamsLearnsOfCloseAndOfEveryIdleTick) {
  start_session(false);
  stall_all_streams(1h);
  desktop_.frame_sizes = {0};
  fleet_.run_for(500ms);
  desktop_.session->close_session(fleet_.get_time());
  fleet_.run_for(5s);

  EXPECT_TRUE(desktop_.session->is_closed());
  EXPECT_TRUE(client_.session->is_closed());
  EXPECT_EQ(client_.last_event.cause, "session_closed");
  EXPECT_EQ(client_.loss_reasons.size(), desktop_.submitted_sizes.size());
  EXPECT_EQ(client_.loss_reasons.rbegin()->second, LossReason::encoder_skipped);
}

TEST(DistantTunnelTest, RedialsInTimeForHandshakeBeforeTheFailureReport) {
  TestFleet fleet(1);
  fleet.client_delay = 150ms;
  fleet.start_desktop();
  FleetClient& client = fleet.start_client();
  client.is_tunnelled = true;
  fleet.run_for(4s);
  const std::size_t connection_count = client.get_connection_count();
  client.stall_streams(0, 1h);
  fleet.run_for(500ms);

  EXPECT_GT(client.get_connection_count(), connection_count);
}

/// The parameter is the client's one-way delay in milliseconds.
class SlowTunnelHandshakeTest : public testing::TestWithParam<int> {
 protected:
  void SetUp() override {
    fleet_.client_delay = GetParam() * 1ms;
    client_.is_tunnelled = true;
    fleet_.run_for(8s);
    first_gateway_id_ = desktop_.last_event.gateway_id;
  }

  /// Until the new stream's handshake completes, an MTU black hole looks like a failed gateway to the client.
  void stall_tunnel() {
    const std::size_t connection_count = client_.get_connection_count();
    client_.unreachable_gateway_id = first_gateway_id_;
    client_.stall_streams(first_gateway_id_, 1h);
    while (client_.get_connection_count() == connection_count) fleet_.run_for(1ms);
    fleet_.run_for(4 * fleet_.client_delay);  // TCP and TLS.
    client_.unreachable_gateway_id.reset();
    fleet_.run_for(5s);
  }

  TestFleet fleet_{2};
  FleetDesktop& desktop_ = fleet_.start_desktop();
  FleetClient& client_ = fleet_.start_client();
  GatewayId first_gateway_id_ = 0;
};

TEST_P(SlowTunnelHandshakeTest, StalledStreamBlamesNoGatewayIfTheHandshakeOutlastsTheFailureReport) {
  stall_tunnel();

  for (const SessionStatistics& statistics : {client_.session->get_statistics(), desktop_.session->get_statistics()}) {
    EXPECT_EQ(statistics.lost_frame_counts[LossReason::gateway_failed], 0);
    EXPECT_GT(statistics.lost_frame_counts[LossReason::connection_lost], 0);
  }
}

TEST_P(SlowTunnelHandshakeTest, GatewayThatIsSilentTowardsBothEndsHasFailed) {
  fleet_.set_gateway_cut(first_gateway_id_, true);
  fleet_.run_for(3s);

  EXPECT_GT(client_.session->get_statistics().lost_frame_counts[LossReason::gateway_failed], 0);
}

using LateTunnelHandshakeTest = SlowTunnelHandshakeTest;

TEST_P(LateTunnelHandshakeTest, KnownBugStalledStreamMovesItsSession) {
  stall_tunnel();

  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(desktop_.last_event.gateway_id, first_gateway_id_), "first_gateway_id_");
}

INSTANTIATE_TEST_SUITE_P(Delays, LateTunnelHandshakeTest, testing::Values(250));
INSTANTIATE_TEST_SUITE_P(Delays, SlowTunnelHandshakeTest, testing::Values(150, 200, 250));

class LastSlotTest : public testing::Test {
 protected:
  void SetUp() override {
    fleet_.client_delay = 100ms;
    fleet_.run_for(3s);
    ASSERT_EQ(client_.last_event.epoch, 1);
  }

  /// Runs for `duration`, while another session takes the slot if it becomes free. Returns whether that happened.
  bool compete_for_slot(Duration duration) {
    for (const Timestamp end_time = fleet_.get_time() + duration; fleet_.get_time() < end_time; fleet_.run_for(1ms)) {
      if (core_.acquire_session_slot()) return true;
    }
    return false;
  }

  TestFleet fleet_{1, 1};
  GatewayCore& core_ = fleet_.get_gateway(0).get_core();
  FleetDesktop& desktop_ = fleet_.start_desktop();
  FleetClient& client_ = fleet_.start_client();
};

TEST_F(LastSlotTest, StaysWithItsSessionThroughAResetAndATakeover) {
  client_.reset_streams(0);
  EXPECT_FALSE(compete_for_slot(5s));
  EXPECT_EQ(client_.last_event.epoch, 2);

  const FleetClient& successor = fleet_.start_client();
  EXPECT_FALSE(compete_for_slot(5s));
  EXPECT_EQ(successor.last_event.state, SessionState::active);
}

TEST_F(LastSlotTest, StaysWithItsSessionThroughAResetDuringADrain) {
  core_.start_drain();
  client_.reset_streams(0);
  fleet_.run_for(3s);

  EXPECT_EQ(client_.last_event.state, SessionState::active);
  EXPECT_EQ(client_.last_event.epoch, 2);
}

TEST_F(LastSlotTest, KnownBugGoesToAnotherSessionAfterAResetOfTheDesktopsStream) {
  desktop_.reset_streams(0);
  EXPECT_NONFATAL_FAILURE(EXPECT_FALSE(compete_for_slot(5s)), "compete_for_slot");
}

TEST_F(LastSlotTest, IsFreedIfTheClientDoesNotReturn) {
  client_.kill_process();
  EXPECT_TRUE(compete_for_slot(5s));
}

TEST_F(LastSlotTest, IsFreedAtOnceIfBothEndsLeave) {
  client_.kill_process();
  fleet_.run_for(200ms);
  desktop_.kill_process();
  EXPECT_TRUE(compete_for_slot(100ms));
}

TEST_F(LastSlotTest, IsFreedAtOnceIfTheClientCloses) {
  client_.session->close_session(fleet_.get_time());
  EXPECT_TRUE(compete_for_slot(200ms));
}

INSTANTIATE_TEST_SUITE_P(Delays, StreamReplacementTest, testing::Values(1, 30, 100));

}  // namespace
}  // namespace vuora
