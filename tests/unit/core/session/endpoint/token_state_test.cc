#include "core/session/endpoint/common/token_state.h"

#include <gtest/gtest.h>

namespace vuora {
namespace {

TEST(TokenStateTest, LateResumptionTokenDoesNotUndoARenewal) {
  const ClusterKey key{.key_id = 1};
  TokenClaims claims{.key_id = key.key_id, .expiry_time = WallTime{1h}};
  TokenState holder(issue_token(key, claims), Timestamp{});
  claims.admission_time = WallTime{1min};
  const std::string resumption_token = format_token(issue_token(key, claims));
  holder.apply_resumption_token(resumption_token);
  EXPECT_EQ(holder.get_token().claims, claims);

  const Token renewed_token = issue_token(key, {.expiry_time = WallTime{2h}});
  holder.set_token(renewed_token, Timestamp{});
  holder.apply_resumption_token(resumption_token);
  holder.apply_resumption_token("not a token");
  EXPECT_EQ(holder.get_token().claims, renewed_token.claims);
}

TEST(TokenStateTest, CountsTheAgeOfARenewedTokenWithoutRenewingInALoop) {
  const Token token = issue_token({}, {.expiry_time = WallTime{16min}});
  TokenState holder(token, Timestamp{});
  for (const auto& [age, delay] : {std::pair(5min, 3min), std::pair(60min, 1min)}) {
    holder.renew_token(token, age, Timestamp{});
    EXPECT_FALSE(holder.poll_renewal(Timestamp{delay - 1s}));
    EXPECT_TRUE(holder.poll_renewal(Timestamp{delay}));
  }
}

TEST(TokenStateTest, KeepsThePreviousTokenUntilAGatewayAcceptsTheRenewedOne) {
  TokenState holder(issue_token({.key_id = 1}, {.expiry_time = WallTime{12h}}), Timestamp{});
  TokenClaims claims{.expiry_time = WallTime{24h}};
  holder.renew_token(issue_token({.key_id = 2}, claims), 0s, Timestamp{1s});
  for (int dial_index = 0; dial_index < 2; ++dial_index) holder.switch_token(Timestamp{2s}, Timestamp{3s});
  EXPECT_EQ(holder.get_token().claims.key_id, 1U);
  EXPECT_EQ(holder.get_latest_token().claims.key_id, 2U);
  EXPECT_TRUE(holder.poll_renewal(Timestamp{63s}));

  claims.admission_time = WallTime{1min};
  holder.apply_resumption_token(format_token(issue_token({.key_id = 2}, claims)));
  holder.switch_token(Timestamp{70s}, Timestamp{71s});
  EXPECT_EQ(holder.get_token().claims.key_id, 2U);
}

}  // namespace
}  // namespace vuora
