#pragma once

#include <algorithm>
#include <atomic>
#include <optional>

#include "core/scheduler/max_min.h"

namespace vuora {

/// What the other traffic on the uplink leaves for the flows of an account.
struct ParentShare {
  std::optional<WireRate> storm_rate;
  std::optional<WireBytes> catch_up_size;  // For each flow.
};

/// The rates that flows can expect from the scheduler, which size their rate targets, queues and turns.
/// One thread at a time may call update_shares. The other functions are thread-safe.
class FairShares {
 public:
  explicit FairShares(WireRate pacing_rate) { update_shares({}, pacing_rate, pacing_rate); }

  /// `demands` are those of all shards, and `share_per_weight` is their max-min level at `pacing_rate`.
  void update_shares(std::span<const FlowDemand> demands, WireRate pacing_rate, WireRate share_per_weight,
                     const ParentShare& parent = {});
  void add_backlogged_weight(std::int64_t weight);
  /// Records how the total weight of a shard's planned flows has changed, and their service beyond virtual time.
  void add_lead_change(std::int64_t weight_change, double weighted_lead_change);
  /// Returns the service per weight that the mean backlogged flow has had beyond virtual time. Only changes matter.
  [[nodiscard]] double get_mean_lead() const { return mean_lead_.load(std::memory_order_relaxed); }

  [[nodiscard]] WireRate get_pacing_rate() const { return pacing_rate_.load(std::memory_order_relaxed); }
  /// Returns the long-run share of a flow that would take all that it can get.
  [[nodiscard]] WireRate get_fair_share(std::uint32_t weight) const {
    return std::min(share_per_weight_.load(std::memory_order_relaxed) * weight, get_pacing_rate());
  }
  /// The same, except that `weight` does not multiply the spare rate.
  [[nodiscard]] WireRate get_sustainable_share(std::uint32_t weight) const;
  /// Returns the lowest weight of any flow, or 1 if there is none.
  [[nodiscard]] std::uint32_t get_min_weight() const { return min_weight_.load(std::memory_order_relaxed); }
  /// Returns the share that a storm would leave. Service ahead of the share is sized by it, because a storm starts
  /// faster than any mean shows.
  [[nodiscard]] WireRate get_contended_share(std::uint32_t weight) const {
    return std::min(contended_share_per_weight_.load(std::memory_order_relaxed) * weight, get_fair_share(weight));
  }
  /// Returns the rate at which a backlog drains now. It reacts at once when many flows get a large frame together.
  [[nodiscard]] WireRate get_service_rate(std::uint32_t weight) const {
    return std::min(get_fair_share(weight), get_pacing_rate() * get_backlogged_fraction(weight));
  }
  /// Returns the fraction of the backlogged flows' total weight that `weight` is.
  [[nodiscard]] double get_backlogged_fraction(std::uint32_t weight) const {
    const std::int64_t total_weight = backlogged_weight_.load(std::memory_order_relaxed);
    return total_weight > weight ? weight / static_cast<double>(total_weight) : std::min(weight, 1U);
  }
  /// Returns how many bytes of a debt each flow under its share may recover ahead of the overloaded flows.
  [[nodiscard]] WireBytes get_catch_up_size() const { return catch_up_size_.load(std::memory_order_relaxed); }

 private:
  std::atomic<WireRate> pacing_rate_;
  std::atomic<WireRate> share_per_weight_;
  std::atomic<WireRate> used_share_per_weight_;  // Without the spare rate.
  std::atomic<std::uint32_t> min_weight_;
  std::atomic<WireRate> contended_share_per_weight_;
  std::atomic<WireBytes> catch_up_size_;
  alignas(64) std::atomic<std::int64_t> backlogged_weight_ = 0;
  std::atomic<std::int64_t> planned_weight_ = 0;
  std::atomic<double> mean_lead_ = 0;
};

}  // namespace vuora
