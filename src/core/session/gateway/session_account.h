#pragma once

#include "core/session/gateway/gateway_core.h"

namespace vuora {

/// One session's account at one gateway, and its slot among that account's `max_sessions`.
class SessionAccount {
 public:
  explicit SessionAccount(GatewayCore& core) : core_(core) {}
  SessionAccount(const SessionAccount&) = delete;
  SessionAccount& operator=(const SessionAccount&) = delete;
  ~SessionAccount() { release_slot(); }

  /// Reads the settings of the account `name` from the policy. A session keeps its slot, whatever they are.
  void update_account(const std::string& name, Timestamp now);
  /// Returns whether the session holds a slot or could take one.
  [[nodiscard]] bool has_room() const { return has_slot_ || !account_ || account_->has_free_slot(); }
  /// Returns whether the session now holds a slot.
  [[nodiscard]] bool acquire_slot();
  void release_slot();
  /// Returns null if the session's tokens name no account.
  [[nodiscard]] const std::shared_ptr<Account>& get_account() const { return account_; }

 private:
  GatewayCore& core_;
  std::shared_ptr<Account> account_;
  bool has_slot_ = false;
};

}  // namespace vuora
