#include <gmock/gmock.h>

#include "core/base/error.h"
#include "core/session/endpoint/common/reliable_channels.h"
#include "core/session/gateway/test_fleet.h"

namespace vuora {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

class ObserverTest : public testing::Test {
 protected:
  static TokenClaims create_claims(SessionId observer_id, std::string_view permissions = "watch") {
    TokenClaims claims = FakePolicy::create_token(observer_id, Role::client).claims;
    claims.observer = {1, parse_permissions(permissions), "supervisor"};
    return claims;
  }

  FleetClient& start_observer(const TokenClaims& claims) {
    return fleet_.start_client(issue_token(FakePolicy::kKey, claims));
  }

  FleetClient& start_observer(SessionId observer_id, std::string_view permissions = "watch") {
    return start_observer(create_claims(observer_id, permissions));
  }

  void start_session(bool admits_observers = true) {
    fleet_.admits_observers = admits_observers;
    desktop_ = &fleet_.start_desktop();
    user_ = &fleet_.start_client();
    fleet_.run_for(2s);
  }

  [[nodiscard]] static std::size_t count_shown_frames(const FleetClient& client) {
    return client.session->get_statistics().frame_count;
  }

  [[nodiscard]] static std::string describe_state(const FleetClient& client) {
    return std::string(get_enum_name(client.last_event.state)) + " " + std::string(client.last_event.cause);
  }

  /// Returns whether `client` shows every frame of the next second.
  [[nodiscard]] bool is_streaming(const FleetClient& client) {
    const std::size_t count = count_shown_frames(client);
    fleet_.run_for(1s);
    return count_shown_frames(client) >= count + 62;
  }

  void send_input(const FleetClient& client, std::string_view text) {
    client.session->send_input(view_as_bytes(text), get_time());
    fleet_.run_for(200ms);
  }

  void request_input(const FleetClient& client, bool is_requested) {
    client.session->request_input(is_requested, get_time());
    fleet_.run_for(200ms);
  }

  [[nodiscard]] Timestamp get_time() const { return fleet_.get_time(); }

  TestFleet fleet_{3};
  FleetDesktop* desktop_ = nullptr;
  FleetClient* user_ = nullptr;
};

TEST_F(ObserverTest, GetsTheUsersFrameIndexesAndTheCurrentCursorForOneKeyframe) {
  start_session();
  desktop_->session->send_cursor(view_as_bytes("position"), get_time());
  desktop_->session->set_cursor_shape(view_as_bytes("arrow"), get_time());
  const std::size_t grant_count = desktop_->grants.size();
  FleetClient& observer = start_observer(7);
  fleet_.run_for(1s);
  EXPECT_TRUE(is_streaming(observer));
  EXPECT_EQ(observer.loss_reasons.rbegin()->first, user_->loss_reasons.rbegin()->first);
  EXPECT_THAT(observer.cursors, ElementsAre("position"));
  EXPECT_THAT(observer.shapes, ElementsAre("arrow"));

  observer.session->close_session(get_time());
  fleet_.run_for(500ms);
  EXPECT_THAT(desktop_->observer_changes, ElementsAre("7 present", "7 absent"));
  EXPECT_TRUE(is_streaming(*user_));
  EXPECT_EQ(desktop_->grants.size(), grant_count + 1);
  EXPECT_EQ(count_shown_frames(*user_), user_->loss_reasons.size());
  EXPECT_EQ(user_->last_event.epoch, 1);
}

TEST_F(ObserverTest, DesktopThatCannotBeToldIsNotObserved) {
  start_session(false);
  const FleetClient& observer = start_observer(7);
  EXPECT_TRUE(is_streaming(*user_));
  EXPECT_EQ(describe_state(observer), "refused observers_disabled");
  EXPECT_THAT(observer.loss_reasons, IsEmpty());
}

TEST_F(ObserverTest, ObserverOfAnotherAccountIsRefused) {
  start_session();
  TokenClaims claims = create_claims(7);
  claims.account = "other";
  const FleetClient& observer = start_observer(claims);
  fleet_.run_for(1s);
  EXPECT_EQ(describe_state(observer), "refused account_mismatch");
  EXPECT_THAT(desktop_->observer_changes, IsEmpty());
}

TEST_F(ObserverTest, FifthObserverIsRefusedUntilOneHasCrashed) {
  start_session();
  const std::size_t grant_count = desktop_->grants.size();
  FleetClient& first = start_observer(7);
  for (const SessionId observer_id : {8, 9, 10}) start_observer(observer_id);
  fleet_.run_for(1s);
  const FleetClient& fifth = start_observer(11);
  fleet_.run_for(10s);
  EXPECT_EQ(describe_state(fifth), "refused observer_limit");
  EXPECT_EQ(desktop_->grants.size(), grant_count + 1);

  first.kill_process();
  fleet_.run_for(5s);
  EXPECT_TRUE(is_streaming(fifth));
  EXPECT_THAT(std::span(desktop_->observer_changes).subspan(4), ElementsAre("7 absent", "11 present"));
}

TEST_F(ObserverTest, RequestsOfAllObserversCostOneKeyframeInEachInterval) {
  start_session();
  const std::array observers{&start_observer(7), &start_observer(8)};
  fleet_.run_for(1s);
  const std::size_t grant_count = desktop_->grants.size();
  for (int step = 0; step < 100; ++step) {
    observers.at(step % 2)->session->request_keyframe(get_time());
    fleet_.run_for(100ms);
  }
  EXPECT_EQ(desktop_->grants.size(), grant_count + 5);
  EXPECT_EQ(count_shown_frames(*user_), user_->loss_reasons.size());
}

TEST_F(ObserverTest, PermissionsSelectTheContent) {
  start_session();
  const FleetClient& watcher = start_observer(7, "watch");
  const FleetClient& listener = start_observer(8, "listen");
  fleet_.run_for(1s);
  const ByteVector audio(kMaxApplicationMessageSize);
  desktop_->session->send_cursor(view_as_bytes("position"), get_time());
  for (int count = 0; count < 2; ++count) {
    desktop_->session->send_audio(audio, get_time());
    user_->session->send_audio(audio, get_time());
    fleet_.run_for(100ms);
  }
  EXPECT_THAT(listener.audio_indexes, ElementsAre(0, 1));
  EXPECT_THAT(listener.user_audio_indexes, ElementsAre(0, 1));
  EXPECT_TRUE(listener.loss_reasons.empty() && listener.cursors.empty());
  EXPECT_TRUE(watcher.audio_indexes.empty() && watcher.user_audio_indexes.empty());
  EXPECT_TRUE(is_streaming(watcher));
  fleet_.run_for(20s);
  EXPECT_EQ(describe_state(listener), "active ");
  EXPECT_EQ(listener.last_event.epoch, 1);
}

// ClientSession itself checks no permission, so it stands for a modified client.
TEST_F(ObserverTest, NothingArrivesFromAnObserverWithoutTheInputPermission) {
  start_session();
  const FleetClient& observer = start_observer(7, "watch,listen");
  fleet_.run_for(1s);
  request_input(observer, true);
  observer.session->send_audio(view_as_bytes("voice"), get_time());
  observer.session->submit_camera_frame({view_as_bytes("face"), get_time(), true}, get_time());
  ASSERT_EQ(observer.session->get_channels()->write_bytes(0, view_as_bytes("clipboard"), get_time()), 9);
  send_input(observer, "observer");
  send_input(*user_, "user");
  EXPECT_THROW(dynamic_cast<ObservedDesktop&>(*desktop_->session).set_input_owner(7, get_time()), InputError);

  EXPECT_THAT(desktop_->inputs, ElementsAre("user"));
  EXPECT_THAT(desktop_->observer_changes, ElementsAre("7 present"));
  EXPECT_TRUE(desktop_->audio_indexes.empty() && desktop_->observer_audio_senders.empty());
  EXPECT_TRUE(desktop_->camera_outcomes.empty() && desktop_->changed_channels.empty());
}

TEST_F(ObserverTest, TrainerTakesOverTheInputAndEachHandoverReleasesTheKeys) {
  start_session();
  FleetClient& trainer = start_observer(7, "watch,input");
  fleet_.run_for(1s);
  const auto send_from_both = [&] {
    send_input(*user_, "user");
    send_input(trainer, "trainer");
  };
  send_from_both();
  request_input(trainer, true);
  send_from_both();
  dynamic_cast<ObservedDesktop&>(*desktop_->session).set_input_owner(0, get_time());
  send_from_both();
  trainer.session->send_audio(view_as_bytes("voice"), get_time());
  request_input(trainer, true);
  trainer.kill_process();
  fleet_.run_for(4s);
  send_input(*user_, "user");

  EXPECT_THAT(desktop_->inputs, ElementsAre("user", "reset", "trainer", "reset", "user", "reset", "reset", "user"));
  EXPECT_THAT(desktop_->observer_changes,
              ElementsAre("7 present", "7 has_input", "7 present", "7 has_input", "7 present", "7 absent"));
  EXPECT_THAT(user_->input_ownerships, ElementsAre(false, true, false, true));
  EXPECT_THAT(trainer.input_ownerships, ElementsAre(true, false, true));
  EXPECT_THAT(desktop_->observer_audio_senders, ElementsAre(7));
}

/// The parameters are whether the trainer's connections are reset, and whether the screen is static.
class VanishingTrainerTest : public ObserverTest, public testing::WithParamInterface<std::tuple<bool, bool>> {};

TEST_P(VanishingTrainerTest, InputReturnsToTheUserWithinAboutOneSecond) {
  const auto [is_killed, is_static] = GetParam();
  start_session();
  FleetClient& trainer = start_observer(7, "watch,input");
  fleet_.run_for(1s);
  if (is_static) desktop_->frame_sizes = {0};
  for (int trial = 0; trial < (is_killed ? 1 : 10); ++trial) {
    request_input(trainer, true);
    fleet_.run_for(5s + (trial * 70ms));
    ASSERT_FALSE(user_->session->has_input());
    if (is_killed) trainer.kill_process();
    trainer.is_link_down = true;
    const Timestamp start_time = get_time();
    while (!user_->session->has_input() && get_time() < start_time + 6s) fleet_.run_for(10ms);
    EXPECT_LE(to_milliseconds(get_time() - start_time), 1'000) << "trial " << trial;
    send_input(*user_, "user");
    EXPECT_EQ(desktop_->inputs.back(), "user");
    trainer.is_link_down = false;
    fleet_.run_for(3s);
    EXPECT_TRUE(is_killed || !trainer.session->has_input());
  }
}

INSTANTIATE_TEST_SUITE_P(ResetAndScreen, VanishingTrainerTest, testing::Combine(testing::Bool(), testing::Bool()));

TEST_F(ObserverTest, TrainerKeepsTheInputAcrossAFailoverAndAChangeOfTheUsersClient) {
  start_session();
  const FleetClient& trainer = start_observer(7, "watch,input");
  fleet_.run_for(1s);
  request_input(trainer, true);
  fleet_.set_gateway_cut(trainer.last_event.gateway_id, true);
  send_input(trainer, "during");
  fleet_.run_for(1700ms);
  EXPECT_TRUE(is_streaming(trainer));
  const FleetClient& next_user = fleet_.start_client();
  fleet_.run_for(3s);
  send_input(trainer, "after");
  EXPECT_THAT(desktop_->inputs, ElementsAre("reset", "during", "after"));
  EXPECT_THAT(next_user.input_ownerships, ElementsAre(false));
}

TEST_F(ObserverTest, NeedsTheBrokersSecret) {
  fleet_.broker_secret = ByteVector(16, 1);
  start_session();
  const FleetClient& observer = start_observer(7);
  fleet_.broker_secret.clear();
  const FleetClient& intruder = start_observer(8);
  fleet_.run_for(1s);
  EXPECT_TRUE(is_streaming(observer));
  EXPECT_EQ(describe_state(intruder), "refused secret_mismatch");
  EXPECT_EQ(count_shown_frames(intruder), 0);
  EXPECT_THAT(desktop_->observer_changes, ElementsAre("7 present"));
}

TEST_F(ObserverTest, RenewalCoversTheDesktopsEndOfTheObserversSession) {
  start_session();
  TokenClaims claims = create_claims(7);
  claims.expiry_time = FakePolicy::kNow + 1h;
  const FleetClient& expiring = start_observer(claims);
  claims.session_id = 8;
  const FleetClient& renewing = start_observer(claims);
  fleet_.run_for(1s);
  claims.expiry_time += 2h;
  renewing.session->renew_token(issue_token(FakePolicy::kKey, claims), get_time());
  fleet_.run_for(1s);
  for (const GatewayId gateway_id : {0, 1, 2}) fleet_.get_gateway(gateway_id).get_policy().wall_time += 2h;
  fleet_.run_for(5s);
  EXPECT_TRUE(is_streaming(renewing));
  EXPECT_EQ(renewing.last_event.epoch, 1);
  EXPECT_EQ(describe_state(expiring), "refused token_expired");
  EXPECT_EQ(desktop_->observer_changes.back(), "7 absent");
}

TEST_F(ObserverTest, FollowsARestartedOrReplacedDesktop) {
  start_session();
  const FleetClient& observer = start_observer(7);
  fleet_.run_for(1s);
  for (const bool is_killed : {true, false}) {
    if (is_killed) desktop_->kill_process();
    desktop_ = &fleet_.start_desktop();
    fleet_.run_for(2s);
    EXPECT_TRUE(is_streaming(observer));
    EXPECT_THAT(desktop_->observer_changes, ElementsAre("7 present"));
  }
  const auto& outcomes = observer.loss_reasons;
  EXPECT_EQ(outcomes.size(), outcomes.rbegin()->first - outcomes.begin()->first + 1);
}

TEST_F(ObserverTest, ReturnsAfterAnOutageOfAnyLength) {
  start_session();
  FleetClient& observer = start_observer(7);
  fleet_.run_for(1s);
  for (const Duration duration : {20s, 100s}) {
    observer.is_link_down = true;
    fleet_.run_for(duration);
    EXPECT_EQ(desktop_->observer_changes.back(), "7 absent");
    observer.is_link_down = false;
    fleet_.run_for(5s);
    EXPECT_TRUE(is_streaming(observer));
    EXPECT_EQ(desktop_->observer_changes.back(), "7 present");
  }
  EXPECT_EQ(count_shown_frames(*user_), user_->loss_reasons.size());
}

TEST_F(ObserverTest, ClosesWithTheDesktop) {
  start_session();
  const FleetClient& observer = start_observer(7);
  fleet_.run_for(1s);
  desktop_->session->close_session(get_time());
  fleet_.run_for(2s);
  EXPECT_TRUE(desktop_->session->is_closed());
  EXPECT_EQ(describe_state(observer), "closed session_closed");
  EXPECT_EQ(observer.loss_reasons.rbegin()->first, desktop_->submitted_sizes.rbegin()->first);
  EXPECT_THAT(desktop_->observer_changes, ElementsAre("7 present", "7 absent"));
}

TEST_F(ObserverTest, FrameFromALossCallbackDoesNotOvertakeTheLostOne) {
  start_session();
  const FleetClient& observer = start_observer(7);
  fleet_.run_for(1s);
  desktop_->answers_losses = true;
  const FrameIndex index = desktop_->submit_frame(0, get_time());
  fleet_.run_for(100ms);
  EXPECT_EQ(observer.loss_reasons.find(index)->second, LossReason::encoder_skipped);
  EXPECT_EQ(observer.loss_reasons.find(index + 1)->second, std::nullopt);
}

}  // namespace
}  // namespace vuora
