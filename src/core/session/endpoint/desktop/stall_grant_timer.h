#pragma once

#include "core/protocol/messages.h"

namespace vuora {

/// Issues the keyframe grants that SessionUpdate::stall_budget permits while the primary gateway is silent.
class StallGrantTimer {
 public:
  void record_update(PayloadBytes stall_budget, Timestamp now) {
    budget_ = stall_budget;
    remaining_count_ = stall_budget.count > 0 ? kMaxGrantCount : 0;
    grant_time_ = now + kGrantInterval;
  }

  [[nodiscard]] Timestamp get_next_timeout() const { return remaining_count_ > 0 ? grant_time_ : kNever; }

  [[nodiscard]] std::optional<KeyframeGrant> poll_grant(Timestamp now) {
    if (now < get_next_timeout()) return std::nullopt;
    --remaining_count_;
    grant_time_ = now + kGrantInterval;
    return KeyframeGrant{.byte_budget = budget_};
  }

 private:
  /// The interval of updates, and their jitter. The newest keyframe then has over half of its deadline left.
  static constexpr Duration kGrantInterval = kCheckpointInterval + 10ms;
  /// Covers a stall of 300 ms. A longer silence ends in a failover.
  static constexpr int kMaxGrantCount = 4;

  PayloadBytes budget_;
  int remaining_count_ = 0;
  Timestamp grant_time_;
};

}  // namespace vuora
