#include "core/scheduler/account_table.h"

#include <boost/unordered/unordered_flat_map.hpp>

namespace vuora {

std::shared_ptr<Account> AccountTable::find_or_create_account(const std::string& name, Timestamp now) {
  const std::scoped_lock lock(mutex_);
  if (accounts_.size() > 2 * pruned_count_) {
    std::erase_if(accounts_, [](const auto& entry) { return entry.second.expired(); });
    pruned_count_ = accounts_.size();
  }
  std::weak_ptr<Account>& entry = accounts_[name];
  std::shared_ptr<Account> account = entry.lock();
  if (!account) entry = account = std::make_shared<Account>(name, shard_count_, uplink_shares_.get_fair_share(1), now);
  return account;
}

std::vector<AccountStatus> AccountTable::list_statuses() const {
  std::vector<AccountStatus> statuses;
  const std::scoped_lock lock(mutex_);
  for (const auto& [name, entry] : accounts_) {
    const std::shared_ptr<Account> account = entry.lock();
    if (account && account->is_configured()) statuses.emplace_back(account->get_status()).settings.name = name;
  }
  return statuses;
}

AccountDemands::AccountDemands(std::vector<FlowDemand>& demands) {
  // The groups keep the order of the demands, so that no sum depends on an address.
  boost::unordered_flat_map<const Account*, std::size_t> group_indexes;
  for (const FlowDemand& demand : demands) {
    if (!demand.account) continue;
    const auto [position, is_new] = group_indexes.try_emplace(demand.account.get(), groups_.size());
    if (is_new) groups_.emplace_back(demand.account, std::vector<FlowDemand>{});
    groups_[position->second].second.emplace_back(demand).account.reset();
  }
  if (groups_.empty()) return;
  std::erase_if(demands, [](const FlowDemand& demand) { return demand.account != nullptr; });
  for (const auto& [account, flow_demands] : groups_) {
    const FlowDemand& total = demands.emplace_back(account->sum_demands(flow_demands));
    excess_rate_ = excess_rate_ + account->get_offered_rate() - total.offered_rate;
  }
}

void AccountDemands::update_shares(const FairShares& uplink_shares) const {
  for (const auto& [account, flow_demands] : groups_) account->update_shares(flow_demands, uplink_shares);
}

}  // namespace vuora
