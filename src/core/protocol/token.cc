#include "core/protocol/token.h"

#include <fmt/core.h>

#include <boost/algorithm/string/trim.hpp>

#include <bit>
#include "core/base/byte_order_mark.h"
#include "core/base/error.h"
#include "core/protocol/codec.h"
#include "core/protocol/crypto.h"
#include "core/protocol/hex.h"

namespace vuora {
namespace {

/// Versions the text format, and lets secret scanners recognize a token.
constexpr std::string_view kTokenPrefix = "vuora1_";

std::optional<std::string> find_observer_error(const ObserverClaims& observer, SessionId session_id) {
  if (observer.name.size() > kMaxObserverNameSize) {
    return fmt::format("name must have at most {} bytes, got {}", kMaxObserverNameSize, observer.name.size());
  }
  if (std::ranges::any_of(observer.name, [](unsigned char byte) { return byte < ' ' || byte == 0x7f; })) {
    return "name must have no control characters";
  }
  if (observer.permissions.bits == 0 || observer.permissions.bits > Permissions::kAllBits) {
    return "permissions must be one or more of watch, listen and input";
  }
  if (session_id == 0 || session_id == observer.observed_session_id) {
    return "an observer's id must differ from 0 and from that of the observed session";
  }
  return std::nullopt;
}

std::optional<std::string> find_claim_error(const TokenClaims& claims) {
  if (claims.account.size() > kMaxAccountSize) {
    return fmt::format("account must have at most {} bytes, got {}", kMaxAccountSize, claims.account.size());
  }
  if (claims.weight < 1 || claims.weight > kMaxWeight) {
    return fmt::format("weight must be from 1 to {}, got {}", kMaxWeight, claims.weight);
  }
  if (claims.issue_time < WallTime{}) return "issue_time must not be before 1970";
  if (claims.expiry_time < claims.issue_time) return "expiry_time must not be before issue_time";
  if (claims.max_rate && !(*claims.max_rate >= kMinRateLimit && *claims.max_rate <= kMaxRateLimit)) {
    return fmt::format("max_mbps must be from {} to {}, got {}", kMinRateLimit.to_mbps(), kMaxRateLimit.to_mbps(),
                       claims.max_rate->to_mbps());
  }
  return claims.observer ? find_observer_error(*claims.observer, claims.session_id) : std::nullopt;
}

/// The encoded form of TokenClaims. Its times are plain integers, because the decoder limits a WallTime to the year
/// 2043. Nothing, an admission time, or a 0 and ExtendedClaims follows it. A preferred zone's hash may follow those.
/// In an observer's token, kObserverMarker, ExtendedClaims and ObserverExtension follow it.
struct EncodedClaims {
  std::uint32_t key_id;
  SessionId session_id;
  std::string account;
  Role role;
  std::uint32_t weight;
  std::int64_t issue_time_ns;
  std::int64_t expiry_time_ns;
};

struct ExtendedClaims {
  std::optional<std::int64_t> admission_time_ns;
  std::optional<WireRate> max_rate;
  ByteVector sealed_claims;
  std::optional<PolicyVersion> policy_version;
};

constexpr std::int64_t kObserverMarker = -2;

struct ObserverExtension {
  std::optional<std::uint32_t> preferred_zone_hash;
  ObserverClaims observer;
};

/// The identity of a token with sealed claims. That of any other token is its encoded claims.
struct SealedIdentity {
  static constexpr std::uint8_t kMarker = 0x7f;
  static_assert(kMarker > kMaxAccountSize);

  std::uint32_t key_id;
  SessionId session_id;
  std::uint8_t marker;  // Where EncodedClaims has the size of the account.
  Role role;
  ByteView sealed_claims;
};

// Sealed claims are a salt, then the claims' size in one byte and the padded claims, under a key derived from the salt.
constexpr std::size_t kClaimsSaltSize = 16;
constexpr std::size_t kSealedClaimsSize = kClaimsSaltSize + 1 + 152 + kAeadTagSize;
constexpr std::size_t kSealedObserverClaimsSize = kSealedClaimsSize + 80;

constexpr std::size_t get_sealed_claims_size(bool is_observer) {
  return is_observer ? kSealedObserverClaimsSize : kSealedClaimsSize;
}

AeadCipher create_claims_cipher(const ClusterKey& key, ByteView sealed_claims) {
  return {derive_secret(key.secret, "vuora claims key", sealed_claims.first(kClaimsSaltSize)), 0};
}

/// The salt is a MAC of the claims, so no key seals two different plaintexts, and no random source is needed.
ByteVector seal_claims(const ClusterKey& key, const TokenClaims& claims) {
  const ByteVector encoded = encode_claims(claims);
  ByteVector sealed(get_sealed_claims_size(claims.observer.has_value()));
  ByteVector padded(sealed.size() - kClaimsSaltSize - kAeadTagSize);
  for (const std::uint8_t byte : encoded) padded.at(++padded.front()) = byte;
  std::copy_n(derive_secret(key.secret, "vuora claims salt", encoded).begin(), kClaimsSaltSize, sealed.begin());
  create_claims_cipher(key, sealed).seal_message(0, {}, padded, &sealed[kClaimsSaltSize]);
  return sealed;
}

std::optional<TokenClaims> open_claims(const ClusterKey& key, ByteView sealed) {
  if (sealed.size() != kSealedClaimsSize && sealed.size() != kSealedObserverClaimsSize) return std::nullopt;
  ByteVector padded(sealed.size() - kClaimsSaltSize - kAeadTagSize);
  if (!create_claims_cipher(key, sealed).open_message(0, {}, sealed.subspan(kClaimsSaltSize), padded.data())) {
    return std::nullopt;
  }
  return padded.front() < padded.size() ? decode_claims(std::span(padded).subspan(1, padded.front())) : std::nullopt;
}

std::optional<SealedIdentity> decode_sealed_identity(ByteView identity) {
  const auto sealed = Decoder(identity).decode_value<SealedIdentity>();
  return sealed && sealed->marker == SealedIdentity::kMarker ? sealed : std::nullopt;
}

ByteVector encode_token_body(const TokenClaims& claims, const ByteVector& sealed_claims) {
  ByteVector bytes;
  encode_value(
      EncodedClaims{claims.key_id, claims.session_id, claims.account, claims.role, claims.weight,
                    claims.issue_time.time_since_epoch().count(), claims.expiry_time.time_since_epoch().count()},
      bytes);
  ExtendedClaims extended{
      .max_rate = claims.max_rate, .sealed_claims = sealed_claims, .policy_version = claims.policy_version};
  if (claims.admission_time) extended.admission_time_ns = claims.admission_time->time_since_epoch().count();
  if (claims.observer) {
    encode_value(kObserverMarker, bytes);
    encode_value(extended, bytes);
    encode_value(ObserverExtension{claims.preferred_zone_hash, *claims.observer}, bytes);
  } else if (claims.max_rate || claims.policy_version || claims.preferred_zone_hash || !sealed_claims.empty()) {
    encode_value(0, bytes);
    encode_value(extended, bytes);
    if (claims.preferred_zone_hash) encode_value(*claims.preferred_zone_hash, bytes);
  } else if (extended.admission_time_ns) {
    encode_value(*extended.admission_time_ns, bytes);
  }
  return bytes;
}

/// The result has no pre-shared key.
std::optional<Token> decode_token_body(ByteView bytes) {
  Decoder decoder(bytes);
  const std::optional<EncodedClaims> encoded = decoder.decode_value<EncodedClaims>();
  std::optional<ExtendedClaims> extended = ExtendedClaims{};
  std::optional<std::uint32_t> zone_hash;
  std::optional<ObserverClaims> observer;
  if (!decoder.get_remaining_bytes().empty()) {
    extended->admission_time_ns = decoder.decode_value<std::int64_t>().value_or(-1);
    if (extended->admission_time_ns == kObserverMarker) {
      extended = decoder.decode_value<ExtendedClaims>();
      std::optional<ObserverExtension> extension = decoder.decode_value<ObserverExtension>();
      if (!extension) return std::nullopt;
      zone_hash = extension->preferred_zone_hash;
      observer = std::move(extension->observer);
    } else if (extended->admission_time_ns == 0) {
      extended = decoder.decode_value<ExtendedClaims>();
      if (!decoder.get_remaining_bytes().empty()) {
        zone_hash = decoder.decode_value<std::uint32_t>();
        if (!zone_hash) return std::nullopt;
      }
    }
  }
  if (!encoded || !extended || extended->admission_time_ns.value_or(1) <= 0 || !decoder.get_remaining_bytes().empty() ||
      (!extended->sealed_claims.empty() &&
       extended->sealed_claims.size() != get_sealed_claims_size(observer.has_value()))) {
    return std::nullopt;
  }
  Token token{.claims = {.key_id = encoded->key_id,
                         .session_id = encoded->session_id,
                         .account = encoded->account,
                         .role = encoded->role,
                         .weight = encoded->weight,
                         .issue_time = WallTime{Duration{encoded->issue_time_ns}},
                         .expiry_time = WallTime{Duration{encoded->expiry_time_ns}},
                         .max_rate = extended->max_rate,
                         .policy_version = extended->policy_version,
                         .preferred_zone_hash = zone_hash,
                         .observer = std::move(observer)},
              .sealed_claims = std::move(extended->sealed_claims)};
  if (extended->admission_time_ns) token.claims.admission_time = WallTime{Duration{*extended->admission_time_ns}};
  if (find_claim_error(token.claims)) return std::nullopt;
  return token;
}

/// A token that is cut 32 bytes after its EncodedClaims has the start of ExtendedClaims in place of a pre-shared key.
bool is_start_of_extended_claims(ByteView bytes) {
  struct Start {
    std::int64_t marker;
    std::optional<std::int64_t> admission_time_ns;
    std::optional<WireRate> max_rate;
    std::size_t sealed_claims_size;
  };
  const std::optional<Start> start = Decoder(bytes).decode_value<Start>();
  return start && (start->marker == 0 || start->marker == kObserverMarker) &&
         start->sealed_claims_size == get_sealed_claims_size(start->marker != 0);
}

Secret derive_pre_shared_key(const ClusterKey& key, const TokenClaims& claims) {
  return derive_secret(key.secret, "vuora token", encode_claims(claims));
}

}  // namespace

Token issue_token(const ClusterKey& key, TokenClaims claims) {
  if (const auto error = find_claim_error(claims)) throw InputError(*error);
  claims.key_id = key.key_id;
  return {.claims = claims,
          .pre_shared_key = derive_pre_shared_key(key, claims),
          .sealed_claims = seal_claims(key, claims)};
}

bool verify_token(const ClusterKey& key, const Token& token) {
  const Secret expected_key = derive_pre_shared_key(key, token.claims);
  return key.key_id == token.claims.key_id && are_secrets_equal(expected_key, token.pre_shared_key) &&
         (token.sealed_claims.empty() || token.sealed_claims == seal_claims(key, token.claims));
}

ByteVector encode_identity(const Token& token) {
  const TokenClaims& claims = token.claims;
  if (token.sealed_claims.empty()) return encode_claims(claims);
  ByteVector identity;
  encode_value(
      SealedIdentity{claims.key_id, claims.session_id, SealedIdentity::kMarker, claims.role, token.sealed_claims},
      identity);
  return identity;
}

std::optional<TokenClaims> decode_public_claims(ByteView identity) {
  const auto select_claims = [](const auto& source) {
    return TokenClaims{.key_id = source.key_id, .session_id = source.session_id, .role = source.role};
  };
  if (const auto sealed = decode_sealed_identity(identity)) return select_claims(*sealed);
  if (const auto claims = decode_claims(identity)) return select_claims(*claims);
  return std::nullopt;
}

std::optional<Token> open_identity(const ClusterKey& key, ByteView identity) {
  const std::optional<SealedIdentity> sealed = decode_sealed_identity(identity);
  const std::optional<TokenClaims> claims = sealed ? open_claims(key, sealed->sealed_claims) : decode_claims(identity);
  if (!claims || claims->key_id != key.key_id) return std::nullopt;
  Token token{.claims = *claims, .pre_shared_key = derive_pre_shared_key(key, *claims)};
  if (sealed) token.sealed_claims.assign(sealed->sealed_claims.begin(), sealed->sealed_claims.end());
  // The public claims must equal the sealed ones, or a client could pass as a desktop.
  if (!std::ranges::equal(encode_identity(token), identity)) return std::nullopt;
  return token;
}

ByteVector encode_claims(const TokenClaims& claims) { return encode_token_body(claims, {}); }

std::optional<TokenClaims> decode_claims(ByteView bytes) {
  std::optional<Token> token = decode_token_body(bytes);
  return token ? std::optional(std::move(token->claims)) : std::nullopt;
}

std::string format_token(const Token& token) {
  return std::string(kTokenPrefix) + format_hex(encode_token_body(token.claims, token.sealed_claims)) +
         format_hex(token.pre_shared_key);
}

std::optional<Token> parse_token(std::string_view text) {
  const std::string trimmed_text = boost::algorithm::trim_copy(std::string(skip_byte_order_mark(text)));
  if (!trimmed_text.starts_with(kTokenPrefix)) return std::nullopt;
  const std::optional<ByteVector> bytes = parse_hex(trimmed_text.substr(kTokenPrefix.size()));
  if (!bytes || bytes->size() < sizeof(Secret)) return std::nullopt;
  std::optional<Token> token = decode_token_body(std::span(*bytes).first(bytes->size() - sizeof(Secret)));
  if (!token || is_start_of_extended_claims(std::span(*bytes).last(sizeof(Secret)))) return std::nullopt;
  std::ranges::copy(std::span(*bytes).last(sizeof(Secret)), token->pre_shared_key.begin());
  return token;
}

}  // namespace vuora
