#include "core/protocol/token.h"

#include <gtest/gtest.h>

#include "core/base/error.h"

namespace vuora {
namespace {

constexpr ClusterKey kKey{.key_id = 7, .secret = {1, 2, 3}};

TokenClaims create_claims() {
  return {.session_id = 42,
          .account = "acme",
          .weight = 3,
          .issue_time = WallTime{std::chrono::years{55}},
          .expiry_time = WallTime{std::chrono::years{100}}};
}

TEST(TokenTest, ParsesItsTextWithSurroundingWhiteSpace) {
  const Token token = issue_token(kKey, create_claims());
  const Token parsed = parse_token("\xEF\xBB\xBF " + format_token(token) + "\r\n").value_or(Token{});
  EXPECT_EQ(parsed.claims, token.claims);
  EXPECT_EQ(parsed.claims.key_id, kKey.key_id);
  EXPECT_TRUE(verify_token(kKey, parsed));
  EXPECT_FALSE(verify_token({.key_id = kKey.key_id, .secret = {9}}, parsed));
}

TEST(TokenTest, RefusesEveryModificationAndTruncation) {
  const std::string text = format_token(issue_token(kKey, create_claims()));
  for (std::size_t index = 0; index < text.size(); ++index) {
    std::string modified = text;
    modified[index] = text[index] == '0' ? '1' : '0';
    const std::optional<Token> token = parse_token(modified);
    EXPECT_FALSE(token && verify_token(kKey, *token)) << "index " << index;
    EXPECT_FALSE(parse_token(text.substr(0, index))) << "index " << index;
  }
}

TEST(TokenTest, SealsAndAuthenticatesTheLargestClaimsOfAnObserver) {
  TokenClaims claims{
      .session_id = UINT64_MAX,
      .account = std::string(kMaxAccountSize, 'a'),
      .weight = kMaxWeight,
      .issue_time = WallTime::max(),
      .expiry_time = WallTime::max(),
      .admission_time = WallTime::max(),
      .max_rate = kMaxRateLimit,
      .policy_version = PolicyVersion{INT64_MAX, INT64_MAX},
      .preferred_zone_hash = UINT32_MAX,
      .observer = ObserverClaims{UINT64_MAX - 1, parse_permissions("listen"), std::string(kMaxObserverNameSize, 'n')}};
  const Token token = issue_token({UINT32_MAX}, claims);
  const std::string text = format_token(token);
  EXPECT_EQ(parse_token(text).value().claims, token.claims);
  EXPECT_EQ(open_identity({UINT32_MAX}, encode_identity(token)).value().claims, token.claims);
  for (std::size_t size = 0; size < text.size(); ++size) EXPECT_FALSE(parse_token(text.substr(0, size))) << size;

  Token forged = token;
  forged.claims.observer.value().permissions = parse_permissions("listen,input");
  EXPECT_FALSE(verify_token({UINT32_MAX}, forged));
  for (const std::string& name : {std::string(kMaxObserverNameSize + 1, 'n'), std::string("a\0b", 3)}) {
    claims.observer.value().name = name;
    EXPECT_THROW(std::ignore = issue_token(kKey, claims), InputError);
  }
  for (const char* list : {"", "watch,", "watch input", "video"}) {
    EXPECT_THROW(std::ignore = parse_permissions(list), InputError) << list;
  }
}

TEST(TokenTest, AuthenticatesTheAdmissionTime) {
  Token token = issue_token(kKey, create_claims());
  token.claims.admission_time = token.claims.issue_time + 1h;
  EXPECT_FALSE(verify_token(kKey, token));
  const Token parsed = parse_token(format_token(issue_token(kKey, token.claims))).value_or(Token{});
  EXPECT_EQ(parsed.claims, token.claims);
  EXPECT_TRUE(verify_token(kKey, parsed));
}

TEST(TokenTest, RefusesClaimsOutOfRange) {
  std::vector<TokenClaims> invalid_claims(5, create_claims());
  invalid_claims[0].weight = 0;
  invalid_claims[1].weight = kMaxWeight + 1;
  invalid_claims[2].account.resize(kMaxAccountSize + 1, 'a');
  invalid_claims[3].expiry_time = invalid_claims[3].issue_time - 1s;
  invalid_claims[4].max_rate = kMinRateLimit / 2;
  for (const TokenClaims& claims : invalid_claims) {
    EXPECT_THROW(std::ignore = issue_token(kKey, claims), InputError);
    EXPECT_FALSE(decode_claims(encode_claims(claims)));
  }
}

TEST(TokenTest, IdentityHidesTheAccountAndItsSize) {
  TokenClaims claims = create_claims();
  const ByteVector identity = encode_identity(issue_token(kKey, claims));
  EXPECT_EQ(view_as_text(identity).find("acme"), std::string_view::npos);
  EXPECT_EQ(decode_public_claims(identity), (TokenClaims{.key_id = 7, .session_id = 42}));
  EXPECT_FALSE(open_identity({.key_id = kKey.key_id, .secret = {9}}, identity));
  claims.account.resize(kMaxAccountSize, 'a');
  EXPECT_EQ(encode_identity(issue_token(kKey, claims)).size(), identity.size());
}

TEST(TokenTest, IdentityCarriesTheLargestClaims) {
  const ClusterKey key{.key_id = ~0U};
  const Token token = issue_token(key, {.session_id = ~SessionId{},
                                        .account = std::string(kMaxAccountSize, 'a'),
                                        .weight = kMaxWeight,
                                        .issue_time = WallTime::max(),
                                        .expiry_time = WallTime::max(),
                                        .admission_time = WallTime::max(),
                                        .max_rate = kMaxRateLimit,
                                        .policy_version = PolicyVersion{INT64_MAX, INT64_MIN},
                                        .preferred_zone_hash = ~0U});
  const Token opened = open_identity(key, encode_identity(parse_token(format_token(token)).value())).value();
  EXPECT_EQ(opened.claims, token.claims);
  EXPECT_EQ(opened.pre_shared_key, token.pre_shared_key);
}

TEST(TokenTest, RefusesEveryModifiedIdentity) {
  const ByteVector identity = encode_identity(issue_token(kKey, create_claims()));
  for (std::size_t index = 0; index < identity.size(); ++index) {
    ByteVector modified = identity;
    modified[index] ^= 1;
    EXPECT_FALSE(open_identity(kKey, modified)) << "index " << index;
  }
}

}  // namespace
}  // namespace vuora
