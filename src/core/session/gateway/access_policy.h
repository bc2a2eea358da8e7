#pragma once

#include <optional>

#include "core/protocol/account_settings.h"
#include "core/protocol/token.h"

namespace vuora {

struct AccessDecision {
  std::optional<CloseReason> refusal;
  std::uint32_t weight = 1;  // The token's, unless the broker changed it after the token was issued.
  /// For a new resumption token. If a current policy gives none, the endpoint's is withdrawn.
  std::optional<WallTime> admission_time;
  bool is_policy_current = true;  // False while the gateway may lack some of the broker's decisions.
  /// The refusal began so recently that the endpoint may still hand over its ledger records on a new connection.
  bool accepts_handovers = false;
  /// False if only an open connection may use the token, because the gateway is cut off from the fleet.
  bool admits_new_connection = true;
  /// The time until the token's key retires, if that precedes the token's expiry.
  std::optional<Duration> remaining_key_lifetime;
};

/// Cluster keys, token expiry and the broker's decisions. Thread-safe; no call waits for I/O.
/// A shard consults it when a connection opens and once a second afterwards.
class AccessPolicy {
 public:
  virtual ~AccessPolicy() = default;

  [[nodiscard]] virtual std::optional<ClusterKey> find_key(std::uint32_t key_id) const = 0;
  /// Returns the keys by which endpoints recognize the fleet, the newest first. Only state files need them.
  [[nodiscard]] virtual std::vector<ClusterKey> list_keys() const { return {}; }
  [[nodiscard]] virtual AccessDecision check_claims(const TokenClaims& claims) const = 0;

  /// Returns nothing unless the operator has configured the account.
  [[nodiscard]] virtual std::optional<AccountSettings> find_account(std::string_view /*name*/) const {
    return std::nullopt;
  }
};

}  // namespace vuora
