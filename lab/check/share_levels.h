#pragma once

#include <map>
#include <span>

#include "lab/scenario/scenario.h"

namespace vuora {

struct WeightedDemand {
  double bytes = 0;
  double weight = 1;
  std::optional<std::size_t> account_index;  // In Scenario::accounts.
};

/// Returns the weighted max-min allocation per unit of weight, which is infinite if `capacity` meets every demand.
/// It ignores the accounts.
[[nodiscard]] double compute_water_level(std::span<const WeightedDemand> demands, double capacity);

/// Returns the bytes that an account's `max_rate` permits in `seconds`, which are infinite if it has none.
[[nodiscard]] double compute_account_cap(const AccountSettings& account, double seconds);

/// Weighted max-min in two steps: among the accounts and the flows without one, and then within each account.
class ShareLevels {
 public:
  /// The demands and `capacity` are the bytes of `seconds`.
  ShareLevels(std::span<const WeightedDemand> demands, std::span<const AccountSettings> accounts, double capacity,
              double seconds);

  /// Returns the most that a flow may have for each unit of its weight.
  [[nodiscard]] double get_level(std::optional<std::size_t> account_index) const {
    return account_index ? accounts_.at(*account_index).level : level_;
  }
  /// Returns the most that an account may have.
  [[nodiscard]] double get_account_share(std::size_t account_index) const { return accounts_.at(account_index).share; }

 private:
  struct AccountLevel {
    std::vector<WeightedDemand> demands;
    double share = 0;
    double level = 0;
  };

  double level_ = 0;
  std::map<std::size_t, AccountLevel> accounts_;
};

}  // namespace vuora
