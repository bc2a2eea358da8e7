#pragma once

#include <optional>
#include <string>

#include "core/protocol/aead.h"
#include "core/protocol/types.h"

namespace vuora {

inline constexpr std::size_t kMaxAccountSize = 64;

struct ClusterKey {
  std::uint32_t key_id = 0;
  Secret secret{};
};

/// The TLS PSK identity.
struct TokenClaims {
  std::uint32_t key_id = 0;
  SessionId session_id = 0;
  std::string account;
  Role role = Role::client;
  std::uint32_t weight = 1;
  WallTime issue_time;
  WallTime expiry_time;
  /// Set only in a resumption token: when a gateway with a current policy table last accepted the other claims.
  std::optional<WallTime> admission_time;

  bool operator==(const TokenClaims&) const = default;
};

struct Token {
  TokenClaims claims;
  Secret pre_shared_key{};
};

/// Sets `claims.key_id` and derives the pre-shared key. Throws InputError if a claim is out of range.
[[nodiscard]] Token issue_token(const ClusterKey& key, TokenClaims claims);
/// Returns whether `key` issued `token`, in constant time.
[[nodiscard]] bool verify_token(const ClusterKey& key, const Token& token);

[[nodiscard]] ByteVector encode_claims(const TokenClaims& claims);
/// Returns nothing if `identity` is malformed or a claim is out of range. The result is not authenticated.
[[nodiscard]] std::optional<TokenClaims> decode_claims(ByteView identity);

/// The text contains the pre-shared key. parse_token ignores white space around it.
[[nodiscard]] std::string format_token(const Token& token);
[[nodiscard]] std::optional<Token> parse_token(std::string_view text);

}  // namespace vuora
