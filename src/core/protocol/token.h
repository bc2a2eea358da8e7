#pragma once

#include <optional>
#include <string>

#include "core/protocol/aead.h"
#include "core/protocol/observer.h"
#include "core/protocol/types.h"

namespace vuora {

inline constexpr std::size_t kMaxAccountSize = 64;
/// The range of TokenClaims::max_rate. Its lower end is the slowest link on which a picture is promised.
inline constexpr WireRate kMinRateLimit = WireRate::from_mbps(0.5);
inline constexpr WireRate kMaxRateLimit = WireRate::from_mbps(100'000);

struct ClusterKey {
  std::uint32_t key_id = 0;
  Secret secret{};
};

/// The times of a session's latest end and weight change in a policy table, or 0. They only increase, whatever the
/// clocks.
struct PolicyVersion {
  std::int64_t end_time_ns = 0;
  std::int64_t weight_time_ns = 0;

  bool operator==(const PolicyVersion&) const = default;
};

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
  /// The most that a gateway sends to the session's client.
  std::optional<WireRate> max_rate;
  /// The issuer's version. Later changes apply to the token. Unset if the issuer had no policy table.
  std::optional<PolicyVersion> policy_version;
  /// The compute_zone_hash of the zone in which the session starts if it can. A name would not fit the sealed claims.
  std::optional<std::uint32_t> preferred_zone_hash;
  /// Set for both ends of an observer's session. A gateway issues the desktop's token from the observer's.
  std::optional<ObserverClaims> observer;

  /// Returns the id of the session whose desktop this token reaches, and whose ranking of gateways it shares.
  [[nodiscard]] SessionId get_user_session_id() const { return observer ? observer->observed_session_id : session_id; }
  /// Returns `desktop`, `client` or `observer`.
  [[nodiscard]] std::string_view get_role_name() const {
    return observer && role == Role::client ? "observer" : get_enum_name(role);
  }
  [[nodiscard]] bool has_permission(Permission permission) const {
    return !observer || observer->permissions.contains(permission);
  }

  bool operator==(const TokenClaims&) const = default;
};

struct Token {
  TokenClaims claims;
  Secret pre_shared_key{};
  /// The claims, encrypted with the cluster key. Empty if the issuer predates sealed claims.
  ByteVector sealed_claims;
};

/// Sets `claims.key_id`, seals the claims and derives the pre-shared key. Throws InputError if a claim is out of range.
[[nodiscard]] Token issue_token(const ClusterKey& key, TokenClaims claims);
/// Returns whether `key` issued `token`, in constant time.
[[nodiscard]] bool verify_token(const ClusterKey& key, const Token& token);

/// Returns the TLS PSK identity, which crosses the network unencrypted.
[[nodiscard]] ByteVector encode_identity(const Token& token);
/// Returns the claims that route a connection: `key_id`, `session_id` and `role`. They are not authenticated.
[[nodiscard]] std::optional<TokenClaims> decode_public_claims(ByteView identity);
/// Returns the token that `identity` stands for. The peer has yet to prove that it has the pre-shared key.
[[nodiscard]] std::optional<Token> open_identity(const ClusterKey& key, ByteView identity);

[[nodiscard]] ByteVector encode_claims(const TokenClaims& claims);
/// Returns nothing if `bytes` is malformed or a claim is out of range. The result is not authenticated.
[[nodiscard]] std::optional<TokenClaims> decode_claims(ByteView bytes);

/// The text contains the pre-shared key. parse_token ignores white space around it.
[[nodiscard]] std::string format_token(const Token& token);
[[nodiscard]] std::optional<Token> parse_token(std::string_view text);

}  // namespace vuora
