#include "lab/check/share_levels.h"

#include <limits>

namespace vuora {

double compute_water_level(std::span<const WeightedDemand> demands, double capacity) {
  double level = 0;
  while (true) {
    double remaining_capacity = capacity;
    double unsatisfied_weight = 0;
    for (const WeightedDemand& demand : demands) {
      const bool is_satisfied = demand.bytes <= level * demand.weight;
      remaining_capacity -= is_satisfied ? demand.bytes : 0;
      unsatisfied_weight += is_satisfied ? 0 : demand.weight;
    }
    if (unsatisfied_weight == 0) return std::numeric_limits<double>::infinity();
    const double next_level = remaining_capacity / unsatisfied_weight;
    if (next_level <= level) return level;
    level = next_level;
  }
}

double compute_account_cap(const AccountSettings& account, double seconds) {
  return account.max_rate ? account.max_rate->bytes_per_second * seconds : std::numeric_limits<double>::infinity();
}

ShareLevels::ShareLevels(std::span<const WeightedDemand> demands, std::span<const AccountSettings> accounts,
                         double capacity, double seconds) {
  std::vector<WeightedDemand> uplink_demands;
  uplink_demands.reserve(demands.size());
  for (const WeightedDemand& demand : demands) {
    (demand.account_index ? accounts_[*demand.account_index].demands : uplink_demands).push_back(demand);
  }
  for (const auto& [index, account] : accounts_) {
    double bytes = 0;
    for (const WeightedDemand& demand : account.demands) bytes += demand.bytes;
    uplink_demands.push_back(
        {std::min(bytes, compute_account_cap(accounts[index], seconds)), static_cast<double>(accounts[index].weight)});
  }
  level_ = compute_water_level(uplink_demands, capacity);
  for (auto& [index, account] : accounts_) {
    account.share = std::min(level_ * accounts[index].weight, compute_account_cap(accounts[index], seconds));
    account.level = compute_water_level(account.demands, account.share);
  }
}

}  // namespace vuora
