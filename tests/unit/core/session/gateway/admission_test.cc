#include <gtest/gtest-spi.h>
#include <gtest/gtest.h>

#include "core/base/error.h"
#include "core/session/gateway/test_gateway.h"

namespace vuora {
namespace {

/// The gateway's policy has no entries, like that of a gateway that missed them.
class AdmissionTest : public testing::Test {
 protected:
  static Token create_token(Role role, const std::string& account, std::optional<PolicyVersion> version) {
    TokenClaims claims = FakePolicy::create_token(7, role).claims;
    claims.account = account;
    claims.policy_version = version;
    return issue_token(FakePolicy::kKey, claims);
  }

  TestSession& start_session(const std::string& account, std::optional<PolicyVersion> version) {
    TestSession& session = gateway_.add_endpoints(
        {create_token(Role::desktop, account, version), create_token(Role::client, account, version)});
    EXPECT_GT(count_shown_frames(session, session), 0U);
    return session;
  }

  /// Submits frames on the desktop of `sender` for 4 s, and returns how many the client of `receiver` showed.
  std::size_t count_shown_frames(TestSession& sender, TestSession& receiver) {
    receiver.client_endpoint.frame_latencies.clear();
    for (int step = 0; step < 4'000; ++step) {
      if (step % 20 == 0) sender.submit_frame(1'000, gateway_.get_time());
      receiver.client_endpoint.capture_times.resize(sender.client_endpoint.capture_times.size());
      gateway_.run_step(1ms);
    }
    return receiver.client_endpoint.frame_latencies.size();
  }

  static constexpr PolicyVersion kFirstVersion{};
  static constexpr PolicyVersion kVersionAfterEnd{.end_time_ns = 100};
  TestGateway gateway_{{.scheduler = {.uplink_rate = WireRate::from_mbps(20)}}};
};

TEST_F(AdmissionTest, TokenFromAfterAnEndClosesTheEndedSession) {
  TestSession& ended = start_session("acme", kFirstVersion);
  TestSession& client = gateway_.add_endpoints({create_token(Role::client, "acme", kVersionAfterEnd)});
  EXPECT_EQ(count_shown_frames(ended, client), 0U);
  EXPECT_EQ(ended.desktop_endpoint.last_event.cause, "session_ended");
  EXPECT_EQ(ended.client_endpoint.last_event.cause, "session_ended");
  TestSession& desktop = gateway_.add_endpoints({create_token(Role::desktop, "acme", kVersionAfterEnd)});
  EXPECT_GT(count_shown_frames(desktop, client), 0U);
}

TEST_F(AdmissionTest, EndedTokenDoesNotTakeOverTheNextSession) {
  TestSession& session = start_session("acme", kVersionAfterEnd);
  for (const Role role : {Role::client, Role::desktop}) {
    for (const auto& version : {std::optional(kFirstVersion), std::optional<PolicyVersion>()}) {
      const TestSession& ended = gateway_.add_endpoints({create_token(role, "acme", version)});
      EXPECT_EQ(count_shown_frames(session, session), 200U);
      EXPECT_EQ((role == Role::client ? ended.client_endpoint : ended.desktop_endpoint).last_event.cause,
                "session_ended");
    }
  }
}

TEST_F(AdmissionTest, ClientOfAnotherAccountDoesNotJoin) {
  TestSession& session = start_session("alice", kFirstVersion);
  TestSession& other = gateway_.add_endpoints({create_token(Role::client, "bob", kFirstVersion)});
  EXPECT_EQ(count_shown_frames(session, other), 0U);
  EXPECT_EQ(other.client_endpoint.last_event.state, SessionState::refused);
  EXPECT_EQ(count_shown_frames(session, session), 200U);
}

TEST_F(AdmissionTest, JoinsRenewedOfflineTokensWithDifferentIssueTimes) {
  TestSession& session = gateway_.add_endpoints({create_token(Role::desktop, "", PolicyVersion{100, 100}),
                                                 create_token(Role::client, "acme", PolicyVersion{200, 200})});
  EXPECT_GT(count_shown_frames(session, session), 0U);
}

TEST_F(AdmissionTest, JoinsATokenThatWasIssuedAfterTheEndsEntryWasDeleted) {
  TokenClaims claims = create_token(Role::client, "acme", kFirstVersion).claims;
  claims.issue_time += 80h;
  claims.expiry_time += 80h;
  TestSession& session = gateway_.add_endpoints(
      {create_token(Role::desktop, "acme", kVersionAfterEnd), issue_token(FakePolicy::kKey, claims)});
  EXPECT_GT(count_shown_frames(session, session), 0U);
}

TEST_F(AdmissionTest, ClosesTheSessionsOfAKeyWhoseIdHasANewSecret) {
  TestSession& session = start_session("acme", kFirstVersion);
  gateway_.get_policy().keys.front().secret = {8};
  for (int step = 0; step < 1'100 && session.desktop_endpoint.renewal_request_count == 0; ++step)
    gateway_.run_step(1ms);
  EXPECT_EQ(session.desktop_endpoint.renewal_request_count, 1);
  EXPECT_GT(gateway_.get_status().counters.rejection_counts[Rejection::access_denied], 0U);
}

TEST_F(AdmissionTest, RefusesAConnectionWhoseKeyWasReplacedJustAfterItsHandshake) {
  TestSession& session = gateway_.add_endpoints({create_token(Role::desktop, "acme", kFirstVersion)});
  session.desktop->handle_timeout(gateway_.get_time());  // Dials.
  gateway_.get_policy().keys.front().secret = {8};
  gateway_.run_step(1ms);
  EXPECT_EQ(gateway_.get_status().counters.rejection_counts[Rejection::access_denied], 1U);
}

TEST_F(AdmissionTest, RepeatedRenewalsAtHalfLifeNeverLetATokenExpire) {
  constexpr Duration kLifetime = 2s;
  WallTime& wall_time = gateway_.get_policy().wall_time;
  TokenClaims claims = create_token(Role::client, "acme", kFirstVersion).claims;
  const auto issue_client_token = [&] {
    claims.issue_time = wall_time;
    claims.expiry_time = wall_time + kLifetime;
    return issue_token(FakePolicy::kKey, claims);
  };
  TestSession& session =
      gateway_.add_endpoints({create_token(Role::desktop, "acme", kFirstVersion), issue_client_token()});
  const auto run_step = [&] {
    wall_time += 1ms;
    gateway_.run_step(1ms);
  };
  for (int renewal_count = 0; renewal_count < 4; ++renewal_count) {
    while (session.client_endpoint.renewal_request_count == renewal_count && wall_time < claims.expiry_time) run_step();
    ASSERT_LE(abs(wall_time - (claims.issue_time + (kLifetime / 2))), 200ms) << renewal_count;
    const Token token = issue_client_token();
    constexpr Duration kDeliveryTime = 20ms;
    while (wall_time < claims.issue_time + kDeliveryTime) run_step();
    session.client->renew_token(token, kDeliveryTime, gateway_.get_time());
  }
  EXPECT_GT(count_shown_frames(session, session), 0U);
  EXPECT_EQ(session.desktop_endpoint.last_event.cause, "session_start");
  EXPECT_EQ(gateway_.get_status().counters.rejection_counts[Rejection::access_denied], 0U);
}

TEST_F(AdmissionTest, RequestsRenewalsUntilItHasATokenOfTheNewKey) {
  constexpr ClusterKey kRotatedKey{.key_id = 2, .secret = {8}};
  TestSession& session = start_session("acme", kFirstVersion);
  // The desktop renews before the gateway has the rotation.
  session.desktop->renew_token(issue_token(kRotatedKey, create_token(Role::desktop, "acme", kFirstVersion).claims),
                               gateway_.get_time());
  EXPECT_EQ(count_shown_frames(session, session), 200U);
  gateway_.get_policy().keys.push_back(kRotatedKey);
  gateway_.get_policy().remaining_key_lifetime = 3s;
  EXPECT_EQ(count_shown_frames(session, session), 200U);
  EXPECT_EQ(session.desktop_endpoint.renewal_request_count, 0);
  EXPECT_EQ(session.client_endpoint.renewal_request_count, 2);

  session.client->renew_token(issue_token(kRotatedKey, create_token(Role::client, "acme", kFirstVersion).claims),
                              gateway_.get_time());
  gateway_.run_step(1ms);
  gateway_.get_policy().keys = {kRotatedKey};
  EXPECT_EQ(count_shown_frames(session, session), 200U);
  EXPECT_EQ(gateway_.get_status().counters.rejection_counts[Rejection::access_denied], 0U);
}

TEST_F(AdmissionTest, RefusedConnectionsDoNotLockOutTheNextSession) {
  constexpr StreamId kRefusedCount = 8;
  gateway_.get_policy().accepts_handovers = true;
  gateway_.filter_packet = [](const TestPacket& packet) { return packet.stream_id >= kRefusedCount; };
  for (StreamId id = 0; id < kRefusedCount; ++id)
    gateway_.add_endpoints({FakePolicy::create_token(7, Role::client, -1s)});
  for (int step = 0; step < 10; ++step) gateway_.run_step(1ms);
  gateway_.add_endpoints({create_token(Role::client, "acme", kFirstVersion)});
  for (int step = 0; step < 10; ++step) gateway_.run_step(1ms);
  EXPECT_EQ(gateway_.get_ledger().slot_count, 1U);
}

TEST_F(AdmissionTest, EndpointRefusesARenewalWithAnotherAccount) {
  TestSession& session = start_session("alice", kFirstVersion);
  EXPECT_THROW(session.client->renew_token(create_token(Role::client, "bob", kFirstVersion), gateway_.get_time()),
               InputError);
}

TEST_F(AdmissionTest, AcceptsRenewalThatAddsOrOmitsTheAccount) {
  TestSession& session = gateway_.add_endpoints(
      {create_token(Role::desktop, "", kFirstVersion), create_token(Role::client, "acme", kFirstVersion)});
  EXPECT_GT(count_shown_frames(session, session), 0U);
  session.desktop->renew_token(create_token(Role::desktop, "acme", kFirstVersion), gateway_.get_time());
  session.client->renew_token(create_token(Role::client, "", kFirstVersion), gateway_.get_time());
  EXPECT_EQ(count_shown_frames(session, session), 200U);
  EXPECT_EQ(gateway_.get_status().counters.rejection_counts[Rejection::access_denied], 0U);
}

TEST_F(AdmissionTest, ConnectionOfAClientWithoutAnAccountIsBookedToTheDesktops) {
  TestSession& session = gateway_.add_endpoints(
      {create_token(Role::desktop, "acme", kFirstVersion), create_token(Role::client, "", kFirstVersion)});
  EXPECT_GT(count_shown_frames(session, session), 0U);
  EXPECT_EQ(gateway_.get_ledger().written_accounts, std::vector<std::string>{"acme"});
}

TEST_F(AdmissionTest, ConnectionKeepsTheAccountThatARenewalOmits) {
  TestSession& session = start_session("acme", kFirstVersion);
  session.desktop->renew_token(create_token(Role::desktop, "", kFirstVersion), gateway_.get_time());
  EXPECT_EQ(count_shown_frames(session, session), 200U);
  EXPECT_EQ(gateway_.get_status().sessions.at(0).account, "acme");
}

TEST_F(AdmissionTest, StatusKeepsTheAccountAfterTheDesktopReconnectsWithoutIt) {
  TestSession& session = start_session("acme", kFirstVersion);
  session.desktop->renew_token(create_token(Role::desktop, "", kFirstVersion), gateway_.get_time());
  EXPECT_EQ(count_shown_frames(session, session), 200U);
  gateway_.reset_stream(session.desktop_endpoint.stream_id);
  EXPECT_GT(count_shown_frames(session, session), 0U);
  EXPECT_EQ(gateway_.get_status().sessions.at(0).account, "acme");
}

TEST_F(AdmissionTest, KnownBugOfflineTokenFromAfterAMissedEndJoinsTheEndedSession) {
  TestSession& ended = start_session("acme", kFirstVersion);
  TokenClaims claims = create_token(Role::client, "acme", std::nullopt).claims;
  claims.issue_time = WallTime{Duration{kVersionAfterEnd.end_time_ns}} + 1s;
  TestSession& client = gateway_.add_endpoints({issue_token(FakePolicy::kKey, claims)});
  const std::size_t leaked_frame_count = count_shown_frames(ended, client);
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(leaked_frame_count, 0U), "leaked_frame_count");
}

}  // namespace
}  // namespace vuora
