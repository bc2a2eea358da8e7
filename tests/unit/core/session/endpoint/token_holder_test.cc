#include "core/session/endpoint/token_holder.h"

#include <gtest/gtest.h>

namespace vuora {
namespace {

TEST(TokenHolderTest, LateResumptionTokenDoesNotUndoARenewal) {
  const ClusterKey key{.key_id = 1};
  TokenClaims claims{.key_id = key.key_id, .expiry_time = WallTime{1h}};
  TokenHolder holder(issue_token(key, claims), Timestamp{});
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

}  // namespace
}  // namespace vuora
