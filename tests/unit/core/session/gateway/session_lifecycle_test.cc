// What the applications see when their session closes, loses its network or changes an end.

#include <gmock/gmock.h>
#include <gtest/gtest-spi.h>

#include "core/session/endpoint/common/end_to_end_messages.h"
#include "core/session/endpoint/common/reliable_channels.h"
#include "core/session/gateway/test_fleet.h"

namespace vuora {
namespace {

using testing::ElementsAre;

class SessionLifecycleTest : public testing::Test {
 protected:
  void SetUp() override { fleet_.run_for(2s); }

  static std::string describe_state(const SessionEvent& event) {
    return std::string(get_enum_name(event.state)) + " " + std::string(event.cause);
  }

  /// A new end then dials the standby first.
  void leave_best_ranked_gateway() {
    fleet_.reset_streams(desktop_.last_event.gateway_id);
    fleet_.run_for(3s);
  }

  void write_text(ReliableChannels& channels) {
    ASSERT_EQ(channels.write_bytes(1, view_as_bytes("text"), fleet_.get_time()), 4);
  }

  std::string read_text(ReliableChannels& channels) {
    ByteVector bytes(100);
    return std::string(view_as_text(bytes).substr(0, channels.read_bytes(1, bytes, fleet_.get_time()).value()));
  }

  TestFleet fleet_{2};
  FleetDesktop& desktop_ = fleet_.start_desktop();
  FleetClient& client_ = fleet_.start_client();
};

TEST_F(SessionLifecycleTest, ClosingDesktopFailsOverToDeliverChannelBytes) {
  fleet_.set_gateway_cut(desktop_.last_event.gateway_id, true);
  write_text(*desktop_.session->get_channels());
  desktop_.session->close_session(fleet_.get_time());
  fleet_.run_for(4s);

  EXPECT_EQ(read_text(*client_.session->get_channels()), "text");
  EXPECT_EQ(describe_state(desktop_.last_event), "closed session_closed");
}

TEST_F(SessionLifecycleTest, ClosingClientWaitsForFailoverToDeliverInputAndChannelBytes) {
  fleet_.set_gateway_cut(desktop_.last_event.gateway_id, true);
  desktop_.is_paused = true;
  fleet_.run_for(800ms);
  write_text(*client_.session->get_channels());
  client_.session->send_input(view_as_bytes("key"), fleet_.get_time());
  client_.session->close_session(fleet_.get_time());
  fleet_.run_for(1s);
  desktop_.is_paused = false;
  fleet_.run_for(4s);

  EXPECT_EQ(read_text(*desktop_.session->get_channels()), "text");
  EXPECT_THAT(desktop_.inputs, ElementsAre("key"));
  EXPECT_EQ(describe_state(client_.last_event), "closed session_closed");
}

TEST_F(SessionLifecycleTest, CloseReportsUndeliveredChannelBytes) {
  client_.is_link_down = true;
  write_text(*desktop_.session->get_channels());
  desktop_.session->close_session(fleet_.get_time());
  fleet_.run_for(kMaxCloseDuration);

  EXPECT_TRUE(desktop_.session->is_closed());
  EXPECT_THAT(desktop_.changed_channels, ElementsAre(1));
  EXPECT_EQ(desktop_.session->get_channels()->poll_backlog(1), 4);
}

TEST_F(SessionLifecycleTest, BacklogAndWriteEachReportResetOnce) {
  ReliableChannels& channels = *desktop_.session->get_channels();
  for (int count = 0; count < 2; ++count) {
    write_text(channels);
    fleet_.start_client();
    fleet_.run_for(1s);

    EXPECT_EQ(channels.poll_backlog(1), std::nullopt);
    EXPECT_EQ(channels.poll_backlog(1), 0);
    EXPECT_EQ(channels.write_bytes(1, view_as_bytes("rest"), fleet_.get_time()), std::nullopt);
  }
}

TEST_F(SessionLifecycleTest, LossCallbackMaySubmitFramesWithoutGateway) {
  desktop_.frame_sizes.clear();
  client_.kill_process();
  fleet_.run_for(100ms);
  const std::size_t submitted_count = desktop_.submitted_sizes.size();
  desktop_.answers_losses = true;
  desktop_.submit_frame(1'000, fleet_.get_time());
  fleet_.run_for(1s);

  EXPECT_THAT(desktop_.submitted_sizes.size() - submitted_count, testing::AllOf(testing::Gt(30), testing::Lt(100)));
}

TEST_F(SessionLifecycleTest, SuspensionCountsTowardsTheAgeOfAnInstance) {
  // By their monotonic clocks, `suspended` is the younger client.
  FleetClient& suspended = fleet_.start_client();
  suspended.suspended_duration = 1h;
  fleet_.run_for(3s);

  EXPECT_EQ(describe_state(suspended.last_event), "closed replaced");
  EXPECT_EQ(describe_state(client_.last_event), "active ");
}

TEST_F(SessionLifecycleTest, DesktopThatReturnsAfterItsSuccessorDiedIsReplaced) {
  desktop_.is_paused = true;
  fleet_.run_for(12s);
  FleetDesktop& successor = fleet_.start_desktop();
  fleet_.run_for(2s);
  successor.kill_process();
  desktop_.is_paused = false;
  fleet_.run_for(4s);
  EXPECT_EQ(describe_state(desktop_.last_event), "closed replaced");
  EXPECT_EQ(client_.last_event.state, SessionState::connecting);
  const std::uint64_t shown_count = client_.session->get_statistics().frame_count;
  fleet_.start_desktop();
  fleet_.run_for(2s);

  EXPECT_GT(client_.session->get_statistics().frame_count, shown_count);
}

TEST_F(SessionLifecycleTest, BothEndsLeaveActiveStateDuringOutage) {
  client_.is_link_down = true;
  fleet_.run_for(3s);
  EXPECT_EQ(describe_state(client_.last_event), "connecting connect_timeout");
  EXPECT_EQ(describe_state(desktop_.last_event), "connecting peer_silent");
  client_.is_link_down = false;
  fleet_.run_for(1s);
  for (const SessionEvent& event : {client_.last_event, desktop_.last_event}) {
    EXPECT_EQ(event.state, SessionState::active);
    EXPECT_EQ(event.epoch, 1);
  }
  client_.is_link_down = true;
  fleet_.run_for(13s);

  EXPECT_EQ(describe_state(client_.last_event), "connecting connect_timeout");
}

TEST_F(SessionLifecycleTest, AdmissionClearsTheLastErrorWithoutDesktop) {
  desktop_.kill_process();
  FleetClient& client = fleet_.start_client();
  client.is_link_down = true;
  fleet_.run_for(1ms);
  client.session->handle_connection_failed(1, ConnectionError::version_mismatch, fleet_.get_time());
  EXPECT_EQ(describe_state(client.last_event), "refused version_mismatch");
  client.is_link_down = false;
  fleet_.run_for(1s);

  EXPECT_EQ(describe_state(client.last_event), "connecting ");
}

TEST_F(SessionLifecycleTest, ClientReportsWhyItsPrimaryClosed) {
  desktop_.kill_process();
  fleet_.run_for(1s);

  EXPECT_EQ(describe_state(client_.last_event), "connecting peer_detached");
}

TEST_F(SessionLifecycleTest, ClientRefusesSuccessorWithAnotherSecret) {
  leave_best_ranked_gateway();
  fleet_.broker_secret = {1};
  fleet_.start_desktop();
  fleet_.run_for(3s);

  EXPECT_EQ(describe_state(client_.last_event), "refused secret_mismatch");
}

TEST_F(SessionLifecycleTest, DesktopRefusesSuccessorWithAnotherSecret) {
  leave_best_ranked_gateway();
  fleet_.broker_secret = {1};
  fleet_.start_client();
  fleet_.run_for(3s);

  EXPECT_EQ(describe_state(desktop_.last_event), "refused secret_mismatch");
}

TEST_F(SessionLifecycleTest, AppliesInputAfterLongOutageWhileTheStreamIsStillStalled) {
  client_.is_link_down = client_.are_streams_stalled = true;
  fleet_.run_for(6s);
  client_.is_link_down = false;
  fleet_.run_for(300ms);
  client_.session->send_input(view_as_bytes("first"), fleet_.get_time());
  fleet_.run_for(100ms);
  client_.are_streams_stalled = false;
  fleet_.run_for(100ms);
  client_.session->send_input(view_as_bytes("second"), fleet_.get_time());
  fleet_.run_for(100ms);

  EXPECT_THAT(desktop_.inputs, ElementsAre("reset", "first", "second"));
}

TEST_F(SessionLifecycleTest, AppliesInputIfTheDesktopRestartsBeforeItActivatesANewClient) {
  leave_best_ranked_gateway();
  client_.kill_process();
  FleetClient& client = fleet_.start_client();
  while (desktop_.session->get_statistics().epoch < 3) fleet_.run_for(1ms);
  desktop_.kill_process();
  // The activation's echo is lost, so the client has the desktop's state and no epoch.
  for (const GatewayId gateway_id : {0U, 1U}) {
    fleet_.get_gateway(gateway_id).filter_packet = [this, end_time = fleet_.get_time() + 200ms](TestPacket& packet) {
      return !packet.is_datagram || fleet_.get_time() > end_time;
    };
  }
  fleet_.run_for(1s);
  ASSERT_EQ(client.session->get_statistics().epoch, 0);
  const FleetDesktop& desktop = fleet_.start_desktop();
  fleet_.run_for(3s);
  ASSERT_TRUE(client.session->send_input(view_as_bytes("key"), fleet_.get_time()));
  fleet_.run_for(1s);

  EXPECT_EQ(client.last_event.state, SessionState::active);
  EXPECT_THAT(desktop.inputs, ElementsAre("key"));
}

/// The parameter is the number of milliseconds from the old client's replacement to the desktop's close.
class CloseAfterTakeoverTest : public SessionLifecycleTest, public testing::WithParamInterface<int> {
 protected:
  FleetClient& replace_client() {
    fleet_.client_delay = 100ms;
    FleetClient& client = fleet_.start_client();
    while (!client_.session->is_closing()) fleet_.run_for(1ms);
    fleet_.run_for(GetParam() * 1ms);
    return client;
  }
};

TEST_P(CloseAfterTakeoverTest, NewClientGetsTheClose) {
  const FleetClient& client = replace_client();
  desktop_.session->close_session(fleet_.get_time());
  fleet_.run_for(4s);

  EXPECT_EQ(describe_state(client_.last_event), "closed replaced");
  EXPECT_EQ(describe_state(client.last_event), "closed session_closed");
  EXPECT_TRUE(desktop_.session->is_closed());
}

TEST_P(CloseAfterTakeoverTest, NewClientGetsTheCloseIfItTookOverAtAGatewayWithoutTheDesktop) {
  const GatewayId primary = desktop_.last_event.gateway_id;
  desktop_.unreachable_gateway_id = 1 - primary;
  fleet_.get_gateway(1 - primary).reset_stream(0);
  fleet_.run_for(100ms);
  fleet_.client_delay = 100ms;
  FleetClient& client = fleet_.start_client();
  client.unreachable_gateway_id = primary;
  while (!client_.session->is_closing()) fleet_.run_for(1ms);
  client.unreachable_gateway_id.reset();
  fleet_.run_for((GetParam() + 10) * 1ms);
  desktop_.session->close_session(fleet_.get_time());
  fleet_.run_for(4s);

  EXPECT_EQ(describe_state(client_.last_event), "closed replaced");
  EXPECT_EQ(describe_state(client.last_event), "closed session_closed");
}

TEST_P(CloseAfterTakeoverTest, DesktopClosesIfTheNewClientDies) {
  replace_client().kill_process();
  desktop_.session->close_session(fleet_.get_time());
  fleet_.run_for(5s);

  EXPECT_TRUE(desktop_.session->is_closed());
}

INSTANTIATE_TEST_SUITE_P(Milliseconds, CloseAfterTakeoverTest, testing::Values(0, 150, 300, 600));

TEST_F(SessionLifecycleTest, KeyframeInTransitDoesNotAnswerRequest) {
  fleet_.client_delay = 10ms;
  const FleetClient& client = fleet_.start_client();
  fleet_.run_for(2s);
  desktop_.frame_sizes.clear();
  const std::size_t grant_count = desktop_.grants.size();
  desktop_.session->submit_frame({view_as_bytes("other monitor"), fleet_.get_time(), true}, fleet_.get_time());
  fleet_.run_for(5ms);
  client.session->request_keyframe(fleet_.get_time());
  for (int step = 0; step < 200; ++step) {
    fleet_.run_for(10ms);
    if (desktop_.answered_grant_count < desktop_.grants.size()) desktop_.submit_frame(1'000, fleet_.get_time());
  }

  EXPECT_EQ(desktop_.grants.size(), grant_count + 1);
}

TEST_F(SessionLifecycleTest, RequestGetsOneGrantWheneverOneMonitorSendsItsOwnKeyframe) {
  fleet_.client_delay = 40ms;
  const FleetClient& client = fleet_.start_client();
  fleet_.run_for(2s);
  desktop_.frame_sizes.clear();
  for (Duration keyframe_delay = 5ms; keyframe_delay <= 65ms; keyframe_delay += 10ms) {
    const std::size_t grant_count = desktop_.grants.size();
    client.session->request_keyframe(fleet_.get_time());
    fleet_.run_for(keyframe_delay);
    desktop_.session->submit_frame({view_as_bytes("other monitor"), fleet_.get_time(), true}, fleet_.get_time());
    for (int step = 0; step < 120; ++step) {
      fleet_.run_for(10ms);
      if (desktop_.answered_grant_count < desktop_.grants.size()) desktop_.submit_frame(1'000, fleet_.get_time());
    }

    EXPECT_EQ(desktop_.grants.size(), grant_count + 1) << "keyframe_delay " << keyframe_delay;
  }
}

TEST_F(SessionLifecycleTest, LaterMonitorsPartOfPreviousAnswerDoesNotAnswerRequest) {
  fleet_.client_delay = 2ms;
  const FleetClient& client = fleet_.start_client();
  fleet_.run_for(2s);
  desktop_.frame_sizes.clear();
  const std::size_t grant_count = desktop_.grants.size();
  client.session->request_keyframe(fleet_.get_time());
  for (int step = 0; step < 100 && desktop_.grants.size() == grant_count; ++step) fleet_.run_for(1ms);
  desktop_.session->submit_frame({view_as_bytes("first monitor"), fleet_.get_time(), true}, fleet_.get_time());
  fleet_.run_for(8ms);
  client.session->request_keyframe(fleet_.get_time());
  fleet_.run_for(8ms);
  desktop_.session->submit_frame({view_as_bytes("second monitor"), fleet_.get_time(), true}, fleet_.get_time());
  fleet_.run_for(500ms);

  EXPECT_EQ(desktop_.grants.size(), grant_count + 2);
}

TEST_F(SessionLifecycleTest, RequestJustAfterKeyframeCostsOneGrant) {
  fleet_.client_delay = 2ms;
  const FleetClient& client = fleet_.start_client();
  fleet_.run_for(2s);
  desktop_.frame_sizes.clear();
  std::size_t grant_count = desktop_.grants.size();
  for (const Duration encoder_delay : {16ms, 1ms}) {
    client.session->request_keyframe(fleet_.get_time());
    for (int step = 0; step < 100 && desktop_.grants.size() == grant_count; ++step) fleet_.run_for(1ms);
    ++grant_count;
    fleet_.run_for(encoder_delay);
    desktop_.session->submit_frame({view_as_bytes("answer"), fleet_.get_time(), true}, fleet_.get_time());
    fleet_.run_for(8ms);
  }
  fleet_.run_for(500ms);

  EXPECT_EQ(desktop_.grants.size(), grant_count);
}

TEST_F(SessionLifecycleTest, GrantedKeyframeAnswersRequestThatFollowsItsCapture) {
  fleet_.client_delay = 5ms;
  const FleetClient& client = fleet_.start_client();
  fleet_.run_for(2s);
  desktop_.frame_sizes.clear();
  const std::size_t grant_count = desktop_.grants.size();
  for (int step = 0; step < 500; ++step) {
    if (step % 100 == 10) client.session->request_keyframe(fleet_.get_time());
    fleet_.run_for(16ms);
    const bool is_keyframe =
        std::exchange(desktop_.answered_grant_count, desktop_.grants.size()) < desktop_.grants.size();
    desktop_.session->submit_frame({view_as_bytes("frame"), fleet_.get_time() - 60ms, is_keyframe}, fleet_.get_time());
  }

  EXPECT_EQ(desktop_.grants.size(), grant_count + 5);
  EXPECT_EQ(client.loss_reasons.rbegin()->second, std::nullopt);
}

TEST_F(SessionLifecycleTest, DesktopWithStaticScreenWaitsUntilItsClientKnowsOfTheClose) {
  desktop_.frame_sizes.clear();
  fleet_.run_for(1s);
  client_.is_link_down = true;
  desktop_.session->close_session(fleet_.get_time());
  fleet_.run_for(3s);
  EXPECT_FALSE(desktop_.session->is_closed());
  client_.is_link_down = false;
  fleet_.run_for(500ms);

  EXPECT_TRUE(desktop_.session->is_closed());
  EXPECT_EQ(describe_state(client_.last_event), "closed session_closed");
}

TEST_F(SessionLifecycleTest, CloseLeavesTimeForTheSocketsToLinger) {
  desktop_.is_link_down = true;
  desktop_.session->close_session(fleet_.get_time());
  fleet_.run_for(7s);
  desktop_.is_paused = true;
  fleet_.run_for(1s);
  desktop_.is_paused = false;
  fleet_.run_for(1s);

  EXPECT_TRUE(desktop_.session->is_closed());
}

TEST_F(SessionLifecycleTest, ClosingReaderAcknowledgesTheLastBytes) {
  ByteVector bytes(20'000);
  std::size_t unread_size = desktop_.session->get_channels()->write_bytes(1, bytes, fleet_.get_time()).value();
  while (unread_size > 0) {
    fleet_.run_for(1ms);
    unread_size -= client_.session->get_channels()->read_bytes(1, bytes, fleet_.get_time()).value();
  }
  client_.session->close_session(fleet_.get_time());
  fleet_.run_for(1s);

  EXPECT_EQ(desktop_.session->get_channels()->poll_backlog(1), 0);
}

TEST(DesktopOrderTest, RestartedDesktopIsAcceptedDespiteSlowWallClock) {
  TestFleet fleet(2);
  FleetDesktop& older = fleet.start_desktop();
  const FleetClient& client = fleet.start_client();
  fleet.run_for(1s);
  older.kill_process();
  fleet.wall_clock_error = -1h;
  fleet.start_desktop();
  fleet.run_for(1s);
  const std::uint64_t shown_count = client.session->get_statistics().frame_count;
  fleet.run_for(1s);

  EXPECT_GT(client.session->get_statistics().frame_count, shown_count);
}

/// Returns whether the client shows frames after an older desktop has appeared during its successor's outage.
bool has_picture_after_older_desktop(Duration younger_clock_error) {
  TestFleet fleet(2);
  FleetDesktop& older = fleet.start_desktop();
  older.is_link_down = true;
  fleet.run_for(1s);
  fleet.wall_clock_error = younger_clock_error;
  FleetDesktop& younger = fleet.start_desktop();
  const FleetClient& client = fleet.start_client();
  fleet.run_for(1s);
  younger.is_link_down = true;
  fleet.run_for(12s);
  older.is_link_down = false;
  fleet.run_for(2s);
  younger.is_link_down = false;
  fleet.run_for(3s);
  const std::uint64_t shown_count = client.session->get_statistics().frame_count;
  fleet.run_for(1s);

  EXPECT_EQ(older.last_event.cause, "replaced");
  return client.session->get_statistics().frame_count > shown_count;
}

TEST(DesktopOrderTest, OlderDesktopCannotTakeOverDuringOutageOfItsSuccessor) {
  EXPECT_TRUE(has_picture_after_older_desktop(0s));
}

TEST(DesktopOrderTest, OlderDesktopThatAttachesBeforeTheClientCannotTakeOver) {
  TestFleet fleet(2);
  FleetDesktop& older = fleet.start_desktop();
  older.is_link_down = true;
  fleet.run_for(1s);
  FleetDesktop& younger = fleet.start_desktop();
  FleetClient& client = fleet.start_client();
  fleet.run_for(1s);
  younger.is_link_down = client.is_link_down = true;
  fleet.run_for(12s);
  for (bool* is_link_down : {&older.is_link_down, &client.is_link_down, &younger.is_link_down}) {
    *is_link_down = false;
    fleet.run_for(4s);
  }
  const std::uint64_t shown_count = client.session->get_statistics().frame_count;
  fleet.run_for(1s);

  EXPECT_EQ(older.last_event.cause, "replaced");
  EXPECT_GT(client.session->get_statistics().frame_count, shown_count);
}

TEST(DesktopOrderTest, OlderDesktopCannotTakeOverIfWallClocksReverseTheOrder) {
  EXPECT_TRUE(has_picture_after_older_desktop(-1h));
}

TEST(DesktopOrderTest, DesktopIsNeverOlderThanItself) {
  TestFleet fleet(1);
  fleet.client_delay = 30ms;
  const FleetDesktop& desktop = fleet.start_desktop();
  fleet.start_client();
  fleet.run_for(1s);
  fleet.client_delay = 10ms;
  fleet.gateway_clock_error = -1s;
  fleet.reset_streams(0);
  fleet.run_for(3s);

  EXPECT_EQ(desktop.last_event.state, SessionState::active);
}

TEST(DistantEndTest, ClientResumesIfItDialsOneGatewayByItsIdAndByASeedAddress) {
  for (const char* address : {"0", "00"}) {
    SCOPED_TRACE(address);
    TestFleet fleet(1);
    fleet.client_delay = 100ms;
    const FleetDesktop& desktop = fleet.start_desktop();
    fleet.seed_addresses = {address};
    const FleetClient& client = fleet.start_client();
    fleet.run_for(4s);
    const Epoch epoch = desktop.last_event.epoch;
    fleet.reset_streams(0);
    fleet.run_for(2s);

    EXPECT_EQ(client.last_event.state, SessionState::active);
    EXPECT_EQ(client.last_event.epoch, epoch + 1);
  }
}

TEST(DistantEndTest, ClosingClientCausesNoMove) {
  TestFleet fleet(3);
  fleet.client_delay = 300ms;
  const FleetDesktop& desktop = fleet.start_desktop();
  const FleetClient& client = fleet.start_client();
  fleet.run_for(20s);
  const Epoch epoch = desktop.session->get_statistics().epoch;
  ASSERT_TRUE(desktop.session->get_statistics().has_standby);
  client.session->close_session(fleet.get_time());
  fleet.run_for(3s);

  EXPECT_EQ(desktop.session->get_statistics().epoch, epoch);
}

TEST(DistantEndTest, DistantDesktopStreamsWithTrueAges) {
  for (const Duration delay : {40ms, 130ms}) {
    TestFleet fleet(1);
    fleet.desktop_delay = delay;
    fleet.start_desktop();
    const FleetClient& client = fleet.start_client();
    fleet.run_for(5s);

    EXPECT_GT(client.session->get_statistics().frame_count, 150);
    EXPECT_NEAR(to_milliseconds(client.last_age), to_milliseconds(delay), 10);
  }
}

TEST(DistantEndTest, FastMouseOfDistantClientBuildsNoBacklog) {
  TestFleet fleet(1);
  fleet.client_delay = 300ms;
  const FleetDesktop& desktop = fleet.start_desktop();
  const FleetClient& client = fleet.start_client();
  fleet.run_for(5s);
  for (int index = 0; index < 3'000; ++index) {
    client.session->send_input(ByteVector(24), fleet.get_time());
    fleet.run_for(1ms);
  }
  fleet.run_for(400ms);

  EXPECT_EQ(desktop.inputs.size(), 3'000);
}

}  // namespace
}  // namespace vuora
