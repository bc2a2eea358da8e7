#include "core/protocol/token.h"

#include <fmt/core.h>
#include <openssl/crypto.h>

#include <boost/algorithm/string/trim.hpp>

#include "core/base/byte_order_mark.h"
#include "core/base/error.h"
#include "core/protocol/codec.h"
#include "core/protocol/hex.h"

namespace vuora {
namespace {

/// Versions the text format, and lets secret scanners recognize a token.
constexpr std::string_view kTokenPrefix = "vuora1_";

std::optional<std::string> find_claim_error(const TokenClaims& claims) {
  if (claims.account.size() > kMaxAccountSize) {
    return fmt::format("account must have at most {} bytes, got {}", kMaxAccountSize, claims.account.size());
  }
  if (claims.weight < 1 || claims.weight > kMaxWeight) {
    return fmt::format("weight must be from 1 to {}, got {}", kMaxWeight, claims.weight);
  }
  if (claims.issue_time < WallTime{}) return "issue_time must not be before 1970";
  if (claims.expiry_time < claims.issue_time) return "expiry_time must not be before issue_time";
  return std::nullopt;
}

/// The encoded form of TokenClaims. Its times are plain integers, because the decoder limits a WallTime to the year
/// 2043. An admission time, if any, follows it.
struct EncodedClaims {
  std::uint32_t key_id;
  SessionId session_id;
  std::string account;
  Role role;
  std::uint32_t weight;
  std::int64_t issue_time_ns;
  std::int64_t expiry_time_ns;
};

Secret derive_pre_shared_key(const ClusterKey& key, const TokenClaims& claims) {
  return derive_secret(key.secret, "vuora token", encode_claims(claims));
}

}  // namespace

Token issue_token(const ClusterKey& key, TokenClaims claims) {
  if (const auto error = find_claim_error(claims)) throw InputError(*error);
  claims.key_id = key.key_id;
  const Secret pre_shared_key = derive_pre_shared_key(key, claims);
  return {.claims = std::move(claims), .pre_shared_key = pre_shared_key};
}

bool verify_token(const ClusterKey& key, const Token& token) {
  const Secret expected_key = derive_pre_shared_key(key, token.claims);
  return key.key_id == token.claims.key_id &&
         CRYPTO_memcmp(expected_key.data(), token.pre_shared_key.data(), expected_key.size()) == 0;
}

ByteVector encode_claims(const TokenClaims& claims) {
  ByteVector identity;
  encode_value(
      EncodedClaims{claims.key_id, claims.session_id, claims.account, claims.role, claims.weight,
                    claims.issue_time.time_since_epoch().count(), claims.expiry_time.time_since_epoch().count()},
      identity);
  if (claims.admission_time) encode_value(claims.admission_time->time_since_epoch().count(), identity);
  return identity;
}

std::optional<TokenClaims> decode_claims(ByteView identity) {
  Decoder decoder(identity);
  const std::optional<EncodedClaims> encoded = decoder.decode_value<EncodedClaims>();
  if (!encoded) return std::nullopt;
  TokenClaims claims{.key_id = encoded->key_id,
                     .session_id = encoded->session_id,
                     .account = encoded->account,
                     .role = encoded->role,
                     .weight = encoded->weight,
                     .issue_time = WallTime{Duration{encoded->issue_time_ns}},
                     .expiry_time = WallTime{Duration{encoded->expiry_time_ns}}};
  if (!decoder.get_remaining_bytes().empty()) {
    const std::optional<std::int64_t> admission_time_ns = decoder.decode_value<std::int64_t>();
    if (!admission_time_ns || *admission_time_ns <= 0) return std::nullopt;
    claims.admission_time = WallTime{Duration{*admission_time_ns}};
  }
  if (!decoder.get_remaining_bytes().empty() || find_claim_error(claims)) return std::nullopt;
  return claims;
}

std::string format_token(const Token& token) {
  return std::string(kTokenPrefix) + format_hex(encode_claims(token.claims)) + format_hex(token.pre_shared_key);
}

std::optional<Token> parse_token(std::string_view text) {
  const std::string trimmed_text = boost::algorithm::trim_copy(std::string(skip_byte_order_mark(text)));
  if (!trimmed_text.starts_with(kTokenPrefix)) return std::nullopt;
  const std::optional<ByteVector> bytes = parse_hex(trimmed_text.substr(kTokenPrefix.size()));
  if (!bytes || bytes->size() < sizeof(Secret)) return std::nullopt;
  std::optional<TokenClaims> claims = decode_claims(std::span(*bytes).first(bytes->size() - sizeof(Secret)));
  if (!claims) return std::nullopt;
  Token token{.claims = std::move(*claims)};
  std::ranges::copy(std::span(*bytes).last(sizeof(Secret)), token.pre_shared_key.begin());
  return token;
}

}  // namespace vuora
