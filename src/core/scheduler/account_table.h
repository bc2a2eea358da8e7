#pragma once

#include <map>

#include "core/scheduler/account.h"

namespace vuora {

/// The accounts that have a connection to one gateway. Thread-safe.
class AccountTable {
 public:
  AccountTable(const FairShares& uplink_shares, std::size_t shard_count)
      : uplink_shares_(uplink_shares), shard_count_(shard_count) {}

  /// The account exists for as long as any caller holds it.
  [[nodiscard]] std::shared_ptr<Account> find_or_create_account(const std::string& name, Timestamp now);
  /// Returns the status of each configured account, ordered by name.
  [[nodiscard]] std::vector<AccountStatus> list_statuses() const;

 private:
  const FairShares& uplink_shares_;
  std::size_t shard_count_;
  mutable std::mutex mutex_;  // Guards the members below.
  std::map<std::string, std::weak_ptr<Account>> accounts_;
  std::size_t pruned_count_ = 0;  // The size of `accounts_` when it last had no expired entry.
};

/// Groups the flows' demands by account for one computation of the shares.
class AccountDemands {
 public:
  /// Replaces the `demands` of each account's flows by one.
  explicit AccountDemands(std::vector<FlowDemand>& demands);

  /// Divides each account's part of `uplink_shares` among its flows.
  void update_shares(const FairShares& uplink_shares) const;
  /// Returns what the accounts offer beyond their `max_rate`.
  [[nodiscard]] WireRate get_excess_rate() const { return excess_rate_; }

 private:
  std::vector<std::pair<std::shared_ptr<Account>, std::vector<FlowDemand>>> groups_;
  WireRate excess_rate_;
};

}  // namespace vuora
