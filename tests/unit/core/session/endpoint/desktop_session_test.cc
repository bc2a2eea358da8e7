#include <gmock/gmock.h>
#include <gtest/gtest-spi.h>

#include "core/base/error.h"
#include "core/session/endpoint/common/gateway_connection.h"
#include "core/session/endpoint/fake_fleet.h"
#include "core/session/endpoint/recording_observers.h"

namespace vuora {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;
using testing::SizeIs;

constexpr GatewayId kGatewayCount = 8;

class DesktopSessionTest : public testing::Test {
 protected:
  [[nodiscard]] GatewayId get_ranked_id(std::size_t rank) const {
    return ranking_.get_entries()[rank].target.gateway_id.value();
  }
  [[nodiscard]] FakeGateway& get_ranked_gateway(std::size_t rank) { return fleet_.get_gateway(get_ranked_id(rank)); }

  /// The default duration lets the session connect its standby.
  void start_session(Duration duration = 1s) {
    session_ = create_desktop_session(config_, {}, fleet_, observer_, fleet_.get_time());
    run_for(duration);
  }

  void run_for(Duration duration) { fleet_.run_session(*session_, duration); }

  void submit_frames(int frame_count, std::size_t size = 100) {
    const ByteVector payload(size);
    for (int index = 0; index < frame_count; ++index) {
      session_->submit_frame({payload, fleet_.get_time(), true}, fleet_.get_time());
      run_for(16ms);
    }
  }

  void send_from_client(std::size_t rank, const ClientToDesktop& message) {
    Encoder encoder;
    get_ranked_gateway(rank).outbox.emplace_back(
        EndToEndMessage{EndToEndChannel::control, encoder.encode_message(message)});
    run_for(5ms);
  }

  /// Returns the last event as "STATE CAUSE", followed by the gateway's rank and the epoch if the session is active.
  [[nodiscard]] std::string describe_state() const {
    const SessionEvent& event = observer_.last_event;
    std::string text = std::string(get_enum_name(event.state)) + " " + std::string(event.cause);
    for (std::size_t rank = 0; rank < kGatewayCount && event.state == SessionState::active; ++rank) {
      if (get_ranked_id(rank) == event.gateway_id) {
        text += " rank " + std::to_string(rank) + " epoch " + std::to_string(event.epoch);
      }
    }
    return text;
  }

  FakeFleet fleet_{kGatewayCount};
  EndpointConfig config_{.token = {.claims = {.session_id = 5, .role = Role::desktop, .expiry_time = WallTime{100s}}},
                         .gateways = fleet_.list_addresses()};
  GatewayRanking ranking_{config_, Role::desktop};
  RecordingDesktop observer_;
  std::unique_ptr<DesktopSession> session_;
};

/// journal/leads-final-tests.md has the cause.
TEST_F(DesktopSessionTest, KnownBugUpstreamQueueFromTheFirstEchoPostdatesCaptureTime) {
  for (GatewayId id = 0; id < kGatewayCount; ++id) fleet_.get_gateway(id).read_delay = 100ms;
  start_session(2s);
  const Timestamp capture_time = fleet_.get_time() + FakeFleet::kClockOffset;
  submit_frames(1);
  run_for(200ms);

  const std::vector<FrameDescriptor>& frames = get_ranked_gateway(0).frames;
  ASSERT_THAT(frames, SizeIs(1));
  const double error_ms = 1'000 * to_seconds(frames[0].capture_time - capture_time);
  EXPECT_NONFATAL_FAILURE(EXPECT_LE(error_ms, 4), "error_ms");
}

TEST_F(DesktopSessionTest, CoalescesCursorFloodAndSendsNewestUpdate) {
  start_session();
  for (int index = 0; index < 10'000; ++index) session_->send_cursor({}, fleet_.get_time());
  run_for(5ms);
  ASSERT_THAT(get_ranked_gateway(0).cursor_indexes, SizeIs(testing::AllOf(testing::Gt(1), testing::Lt(1'000))));
  EXPECT_EQ(get_ranked_gateway(0).cursor_indexes.back(), 9'999);
}

TEST_F(DesktopSessionTest, WaitingCursorTravelsInNextFrameUnlessItIsLarge) {
  FakeGateway& gateway = get_ranked_gateway(0);
  gateway.batch_delays.cursor = {18};
  start_session();
  submit_frames(1);

  session_->send_cursor(ByteVector(8), fleet_.get_time());
  submit_frames(3);
  session_->send_cursor(ByteVector(500), fleet_.get_time());
  submit_frames(3);
  session_->send_cursor(ByteVector(8), fleet_.get_time());
  run_for(30ms);

  EXPECT_THAT(gateway.attached_cursor_indexes, testing::ElementsAre(0));
  EXPECT_THAT(gateway.cursor_indexes, testing::ElementsAre(1, 2));
}

TEST_F(DesktopSessionTest, KeepsOnePrimaryAndOneStandby) {
  start_session(200ms);
  EXPECT_EQ(get_ranked_gateway(1).dial_count, 0);
  run_for(30s);

  EXPECT_EQ(describe_state(), "active session_start rank 0 epoch 1");
  EXPECT_TRUE(session_->get_statistics().has_standby);
  for (std::size_t rank = 0; rank < kGatewayCount; ++rank) {
    EXPECT_EQ(get_ranked_gateway(rank).dial_count, rank < 2 ? 1 : 0);
  }
}

TEST_F(DesktopSessionTest, DialsStandbySoonAfterPromptKeyframeGrant) {
  start_session(20ms);
  get_ranked_gateway(0).outbox.emplace_back(KeyframeGrant{});
  run_for(150ms);
  EXPECT_TRUE(session_->get_statistics().has_standby);
}

TEST_F(DesktopSessionTest, KeepsAnnouncingEndThroughOverloadedFleet) {
  start_session();
  for (std::size_t rank = 0; rank < kGatewayCount; ++rank) get_ranked_gateway(rank).is_paused = true;
  submit_frames(3);
  session_->close_session(fleet_.get_time());
  run_for(5s);
  get_ranked_gateway(0).is_paused = false;
  run_for(2s);

  EXPECT_EQ(get_ranked_gateway(0).end_index, 3);
  EXPECT_EQ(describe_state(), "closed session_closed");
}

TEST_F(DesktopSessionTest, LearnsFleetFromSeedAddress) {
  config_.gateways.clear();
  config_.seed_addresses = {std::to_string(get_ranked_id(5))};
  start_session();
  run_for(2s);

  EXPECT_EQ(describe_state(), "active session_start rank 0 epoch 1");
  EXPECT_EQ(get_ranked_gateway(5).connection_handle, 0);
}

TEST_F(DesktopSessionTest, WaitsForSlowPreferredGateway) {
  config_.preferred_gateway = get_ranked_id(4);
  get_ranked_gateway(4).is_paused = true;
  start_session(1600ms);
  get_ranked_gateway(4).is_paused = false;
  run_for(20ms);

  EXPECT_EQ(describe_state(), "active session_start rank 4 epoch 1");
}

TEST_F(DesktopSessionTest, PassesOverFullDrainingAndCongestedGateways) {
  get_ranked_gateway(0).availability = Availability::full;
  get_ranked_gateway(1).availability = Availability::congested;
  get_ranked_gateway(2).availability = Availability::draining;
  start_session();
  run_for(5s);

  EXPECT_EQ(describe_state(), "active session_start rank 3 epoch 1");
  EXPECT_NE(get_ranked_gateway(0).connection_handle, 0) << "a restarted client dials the top-ranked gateway first";
}

TEST_F(DesktopSessionTest, ReportsFullFleetUntilCongestedGatewayHasRoom) {
  for (std::size_t rank = 0; rank < kGatewayCount; ++rank) get_ranked_gateway(rank).availability = Availability::full;
  start_session();
  EXPECT_EQ(describe_state(), "refused fleet_full");
  run_for(3s);
  get_ranked_gateway(6).availability = Availability::congested;
  run_for(10s);

  EXPECT_EQ(describe_state(), "active session_start rank 6 epoch 1");
}

TEST_F(DesktopSessionTest, ReportsFullFleetOnlyWhileGatewaysAreFull) {
  const auto set_availability = [this](Availability availability) {
    for (GatewayId id = 0; id < kGatewayCount; ++id) {
      fleet_.get_gateway(id).availability = availability;
      fleet_.get_gateway(id).client.reset();
    }
    run_for(2s);
  };
  start_session(0s);
  set_availability(Availability::draining);
  EXPECT_EQ(describe_state(), "connecting drain");
  set_availability(Availability::full);
  EXPECT_EQ(describe_state(), "refused fleet_full");
  set_availability(Availability::available);

  EXPECT_EQ(observer_.last_event.state, SessionState::connecting);
}

TEST_F(DesktopSessionTest, ReportsAuthenticationFailureAndBacksOff) {
  for (std::size_t rank = 0; rank < kGatewayCount; ++rank) {
    get_ranked_gateway(rank).connection_error = ConnectionError::authentication_failed;
  }
  start_session();
  run_for(20s);

  EXPECT_EQ(describe_state(), "refused authentication_failed");
  int dial_count = 0;
  for (std::size_t rank = 0; rank < kGatewayCount; ++rank) dial_count += get_ranked_gateway(rank).dial_count;
  EXPECT_NEAR(dial_count, 30, 10);
}

TEST_F(DesktopSessionTest, MovesOffSilentGatewayAndAccountsForEveryFrame) {
  start_session();
  submit_frames(5);
  get_ranked_gateway(0).outbox.emplace_back(LossNotice{4, 1, LossReason::shed});
  get_ranked_gateway(1).client->next_frame_index = 3;
  run_for(1ms);
  get_ranked_gateway(0).is_paused = true;
  submit_frames(1, 0);
  submit_frames(4);
  run_for(600ms);

  EXPECT_EQ(describe_state(), "active gateway_silent rank 1 epoch 2");
  EXPECT_EQ(get_ranked_gateway(1).activations.at(0).first_frame_index, 10);
  EXPECT_THAT(get_ranked_gateway(1).notices,
              ElementsAre(LossNotice{3, 1, LossReason::gateway_failed}, LossNotice{4, 1, LossReason::shed},
                          LossNotice{5, 1, LossReason::encoder_skipped}, LossNotice{6, 4, LossReason::gateway_failed}));
  run_for(5s);
  ASSERT_THAT(get_ranked_gateway(1).stored_records, SizeIs(1));
  EXPECT_EQ(get_ranked_gateway(1).stored_records[0], get_ranked_gateway(0).client->checkpoint);
}

TEST_F(DesktopSessionTest, HandsOverNoRecordForAPauseOfTheFleet) {
  start_session();
  for (std::size_t rank = 0; rank < kGatewayCount; ++rank) get_ranked_gateway(rank).is_paused = true;
  run_for(3s);
  for (std::size_t rank = 0; rank < kGatewayCount; ++rank) get_ranked_gateway(rank).is_paused = false;
  run_for(10s);

  EXPECT_EQ(describe_state(), "active session_start rank 0 epoch 1");
  for (std::size_t rank = 0; rank < kGatewayCount; ++rank)
    EXPECT_THAT(get_ranked_gateway(rank).stored_records, IsEmpty());
}

TEST_F(DesktopSessionTest, StaysThroughStallsOwnPausesAndOwnOutages) {
  start_session();
  for (Duration duration = 50ms; duration < 3s; duration += 70ms) {
    fleet_.skip_time(duration);
    run_for(1013ms);
    for (std::size_t rank = 0; rank < kGatewayCount; ++rank) get_ranked_gateway(rank).is_paused = true;
    run_for(duration);
    for (std::size_t rank = 1; rank < kGatewayCount; ++rank) get_ranked_gateway(rank).is_paused = false;
    run_for(200ms);
    get_ranked_gateway(0).is_paused = false;
    run_for(1s);
    get_ranked_gateway(0).is_paused = true;
    run_for(300ms);
    get_ranked_gateway(0).is_paused = false;
    run_for(1s);
  }

  EXPECT_EQ(describe_state(), "active session_start rank 0 epoch 1");
  EXPECT_EQ(get_ranked_gateway(0).dial_count, 1);
}

TEST_F(DesktopSessionTest, FindsGatewayWhenPrimaryStandbyAndNextTwoFailTogether) {
  start_session();
  for (std::size_t rank = 0; rank < 4; ++rank) get_ranked_gateway(rank).is_paused = true;
  run_for(1200ms);

  EXPECT_EQ(describe_state(), "active gateway_silent rank 4 epoch 2");
}

TEST_F(DesktopSessionTest, ContinuesSearchAfterRefusedActivation) {
  start_session();
  get_ranked_gateway(1).availability = Availability::full;
  get_ranked_gateway(0).connection_error = ConnectionError::connection_closed;
  run_for(30ms);

  EXPECT_THAT(get_ranked_gateway(1).activations, SizeIs(1));
  EXPECT_THAT(describe_state(), testing::MatchesRegex("active connection_closed rank [2-5] epoch 3"));
}

TEST_F(DesktopSessionTest, MovesOnClientReportAndIgnoresItsRepetition) {
  start_session();
  // The client's probes reach the standby.
  ++get_ranked_gateway(1).client->checkpoint.transport.confirmed.received.datagram_count;
  run_for(50ms);
  const FailureReport report{{get_ranked_gateway(0).client->checkpoint.identity.connection_id}};
  for (int count = 0; count < 300; ++count) send_from_client(1, report);

  EXPECT_EQ(describe_state(), "active client_report rank 1 epoch 2");
}

TEST_F(DesktopSessionTest, MovesToCongestedGatewayForDrainButNotForOverload) {
  start_session();
  for (std::size_t rank = 0; rank < kGatewayCount; ++rank) {
    get_ranked_gateway(rank).availability = Availability::congested;
  }
  run_for(1s);
  get_ranked_gateway(0).outbox.emplace_back(MoveRequest{MoveCause::overload});
  run_for(5s);
  EXPECT_EQ(describe_state(), "active session_start rank 0 epoch 1");
  get_ranked_gateway(0).outbox.emplace_back(MoveRequest{MoveCause::drain});
  run_for(10ms);
  submit_frames(1);

  EXPECT_EQ(describe_state(), "active drain rank 1 epoch 2");
  EXPECT_TRUE(get_ranked_gateway(1).stored_records.back().is_closed);
}

TEST_F(DesktopSessionTest, LeavesDegradedGatewayForOneThatHasJustRefusedBalancing) {
  start_session();
  get_ranked_gateway(1).availability = Availability::congested;
  get_ranked_gateway(0).outbox.emplace_back(MoveRequest{MoveCause::rebalance});
  run_for(100ms);
  get_ranked_gateway(1).availability = Availability::available;
  get_ranked_gateway(0).availability = Availability::degraded;
  run_for(100ms);

  EXPECT_EQ(describe_state(), "active gateway_degraded rank 1 epoch 2");
}

TEST_F(DesktopSessionTest, FindsAvailableGatewayForOverloadMove) {
  start_session();
  for (std::size_t rank = 0; rank < 5; ++rank) get_ranked_gateway(rank).availability = Availability::congested;
  run_for(1s);
  get_ranked_gateway(0).outbox.emplace_back(MoveRequest{.cause = MoveCause::overload, .permits_search = true});
  run_for(100ms);
  submit_frames(1);

  EXPECT_EQ(describe_state(), "active overload rank 5 epoch 2");
}

TEST_F(DesktopSessionTest, GivesSessionToNewestClientOnly) {
  start_session();
  run_for(5s);
  const std::optional<AttachedClient> old_client = get_ranked_gateway(0).client;
  get_ranked_gateway(1).client = {
      .instance_id = 2, .instance_age = -5s, .checkpoint = {.identity = {.connection_id = 77}}};
  run_for(600ms);
  get_ranked_gateway(0).client = old_client;
  run_for(1s);

  EXPECT_EQ(describe_state(), "active client_changed rank 1 epoch 2");
  EXPECT_THAT(get_ranked_gateway(0).detachments, SizeIs(2));
  EXPECT_THAT(get_ranked_gateway(1).detachments, IsEmpty());
  EXPECT_THAT(observer_.inputs, ElementsAre("reset"));
}

TEST_F(DesktopSessionTest, NewClientBeginsAtFrameThatTheGatewayRefused) {
  start_session();
  submit_frames(2);
  FakeGateway& gateway = get_ranked_gateway(0);
  gateway.outbox.emplace_back(FinalCheckpoint{gateway.client->checkpoint});
  gateway.outbox.emplace_back(LossNotice{1, 1, LossReason::client_restarted});
  gateway.client = {.instance_id = 2, .instance_age = -500ms, .checkpoint = {.identity = {.connection_id = 77}}};
  run_for(1s);

  EXPECT_EQ(gateway.activations.back().first_frame_index, 1);
}

TEST_F(DesktopSessionTest, NewClientInheritsCapacityUpToInitialEstimate) {
  start_session();
  FakeGateway& gateway = get_ranked_gateway(0);
  for (const auto& [capacity_mbps, expected_mbps] : {std::pair(4, 4), std::pair(100, 30)}) {
    gateway.client->path.capacity = WireRate::from_mbps(capacity_mbps);
    run_for(1s);
    const auto instance_id = gateway.client->instance_id + 1;
    gateway.client = {.instance_id = instance_id,
                      .instance_age = gateway.client->instance_age - 1s,
                      .checkpoint = {.identity = {.connection_id = 77 + instance_id}}};
    run_for(600ms);

    EXPECT_EQ(gateway.activations.back().connection_id, 77 + instance_id);
    EXPECT_EQ(gateway.activations.back().path.capacity, WireRate::from_mbps(expected_mbps));
  }
}

TEST_F(DesktopSessionTest, LearnsEpochFrameIndexAndPathFromClientAfterRestart) {
  for (std::size_t rank = 0; rank < kGatewayCount; ++rank) {
    get_ranked_gateway(rank).client->highest_epoch = 6;
    get_ranked_gateway(rank).client->next_frame_index = 900;
  }
  start_session(100ms);
  send_from_client(0, FailureReport{.path = {.capacity = WireRate::from_mbps(4)}});

  EXPECT_EQ(describe_state(), "active desktop_restarted rank 0 epoch 7");
  EXPECT_EQ(get_ranked_gateway(0).activations.at(0).path.capacity, WireRate::from_mbps(4));
  EXPECT_EQ(session_->get_next_frame_index(), 900);
}

TEST_F(DesktopSessionTest, ReportsEarlierFramesIfAPredecessorHadJustActivatedTheClient) {
  start_session(0s);
  session_->submit_frame({.capture_time = fleet_.get_time(), .is_dropped = true}, fleet_.get_time());
  run_for(1s);
  get_ranked_gateway(0).client->next_frame_index = 0;
  run_for(1s);

  EXPECT_THAT(get_ranked_gateway(0).notices, ElementsAre(LossNotice{0, 1, LossReason::encoder_dropped}));
}

TEST_F(DesktopSessionTest, ExpiresFramesBehindBlockedStreamOfOnlyGateway) {
  for (std::size_t rank = 1; rank < kGatewayCount; ++rank)
    get_ranked_gateway(rank).connection_error = ConnectionError::unreachable;
  start_session();
  FakeGateway& gateway = get_ranked_gateway(0);
  const Timestamp capture_time = fleet_.get_time();
  gateway.is_paused = true;
  submit_frames(2, 300'000);
  submit_frames(1, kMaxFrameSize.count + 1);
  run_for(8s);
  gateway.is_paused = false;
  submit_frames(1);

  EXPECT_THAT(gateway.notices, ElementsAre(LossNotice{1, 1, LossReason::deadline_expired},
                                           LossNotice{2, 1, LossReason::frame_too_large}));
  EXPECT_EQ(observer_.losses, gateway.notices);
  ASSERT_THAT(gateway.frames, SizeIs(2));
  EXPECT_EQ(gateway.frames[0].capture_time, capture_time + FakeFleet::kClockOffset);
  EXPECT_EQ(gateway.connection_handle, 1);
  EXPECT_LE(gateway.dial_count, 2 + ((8s - 1500ms) / 600ms));
}

TEST_F(DesktopSessionTest, AnnouncesEndThroughStandbyWhenPrimaryHasJustFailed) {
  start_session();
  get_ranked_gateway(0).is_paused = true;
  submit_frames(3);
  session_->close_session(fleet_.get_time());
  run_for(2s);

  EXPECT_EQ(describe_state(), "closed session_closed");
  EXPECT_EQ(get_ranked_gateway(1).end_index, 3);
  const auto is_primary_record = [](const GatewayRecord& record) { return record.identity.epoch == 1; };
  EXPECT_EQ(std::ranges::count_if(get_ranked_gateway(1).stored_records, is_primary_record), 1);
  EXPECT_EQ(session_->get_next_timeout(), kNever);
}

TEST_F(DesktopSessionTest, LooksForUnreachableClientForThreeSecondsWhenClosing) {
  start_session();
  for (GatewayId id = 0; id < kGatewayCount; ++id) fleet_.get_gateway(id).client.reset();
  submit_frames(3);
  run_for(1s);
  session_->close_session(fleet_.get_time());
  run_for(2900ms);
  EXPECT_FALSE(session_->is_closed());
  run_for(1100ms);
  EXPECT_TRUE(session_->is_closed());
}

TEST_F(DesktopSessionTest, ClosesAtOnceIfNoClientEverConnected) {
  for (GatewayId id = 0; id < kGatewayCount; ++id) fleet_.get_gateway(id).client.reset();
  start_session();
  submit_frames(3);
  session_->close_session(fleet_.get_time());
  run_for(200ms);
  EXPECT_TRUE(session_->is_closed());
}

TEST_F(DesktopSessionTest, ClosesPrimaryWhenStandbyReportsRevocation) {
  start_session();
  get_ranked_gateway(1).outbox.emplace_back(Close{CloseReason::session_revoked});
  run_for(2s);

  EXPECT_EQ(describe_state(), "closed session_revoked");
  EXPECT_EQ(get_ranked_gateway(0).connection_handle, 0);
}

// The gateway's messages keep postponing every other timer of a desktop that streams without a standby.
TEST_F(DesktopSessionTest, HasTimerForTokenRenewal) {
  for (const Duration renewal_delay : {1'013ms, 1'037ms, 1'061ms}) {
    observer_.token_request_times.clear();
    config_.token_age = 50s - renewal_delay;
    FakeFleet fleet(kGatewayCount);
    const Timestamp renewal_time = fleet.get_time() + renewal_delay;
    const auto session = create_desktop_session(config_, {}, fleet, observer_, fleet.get_time());
    fleet.run_session(*session, 2s);

    EXPECT_THAT(observer_.token_request_times, ElementsAre(renewal_time));
  }
}

TEST_F(DesktopSessionTest, RequestsTokenAtHalfLifeAndRenewsItOnEveryConnection) {
  config_.token_age = 40s;
  start_session(9s);
  EXPECT_THAT(observer_.token_request_times, IsEmpty());
  run_for(9s);
  EXPECT_THAT(observer_.token_request_times, SizeIs(2));
  session_->renew_token(config_.token, fleet_.get_time());
  run_for(40s);

  EXPECT_THAT(observer_.token_request_times, SizeIs(2));
  EXPECT_EQ(get_ranked_gateway(0).renewal_count, 1);
  EXPECT_EQ(get_ranked_gateway(1).renewal_count, 1);
  ++config_.token.claims.session_id;
  EXPECT_THROW(session_->renew_token(config_.token, fleet_.get_time()), InputError);
}

TEST_F(DesktopSessionTest, KnownBugFailsOverFromCongestedPrimaryToCongestedStandby) {
  start_session();
  for (std::size_t rank = 0; rank < 2; ++rank) get_ranked_gateway(rank).availability = Availability::congested;
  run_for(30s);
  get_ranked_gateway(0).is_paused = true;
  run_for(1500ms);
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(describe_state(), "active gateway_silent rank 2 epoch 2"), "rank 1");
}

TEST_F(DesktopSessionTest, ReplacesCongestedStandbyBeforeAFailure) {
  get_ranked_gateway(1).availability = Availability::congested;
  start_session(7s);
  get_ranked_gateway(0).is_paused = true;
  run_for(1500ms);
  EXPECT_EQ(describe_state(), "active gateway_silent rank 2 epoch 2");
}

}  // namespace
}  // namespace vuora
