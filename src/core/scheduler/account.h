#pragma once

#include <memory>
#include <mutex>

#include "core/base/token_bucket.h"
#include "core/protocol/account_settings.h"
#include "core/scheduler/service_clock.h"

namespace vuora {

struct AccountStatus {
  AccountSettings settings;
  std::size_t session_count = 0;
  WireRate offered_rate;
  WireRate share;             // What the account would get if it took all that it can.
  WireRate share_per_weight;  // The max-min level of its sessions.
  WireBytes sent;             // Cumulative, since the gateway last had no connection of the account.
};

/// What a shard needs to serve an account's flows.
struct AccountPermit {
  ServiceOrder order;       // Among the account's flows.
  VirtualTime tag = 0;      // Of the account, in the uplink's virtual time.
  VirtualTime quantum = 0;  // The unit in which `tag` may lead or trail that time.
  std::uint32_t weight = 1;
  std::optional<TokenBucket> rate_limit;
};

/// One account on one gateway, which all shards share. While it is configured, it takes its turns on the uplink as one
/// flow, and its own flows divide them as those of a gateway divide the uplink; see journal/accounts.md. Thread-safe.
class Account : public std::enable_shared_from_this<Account> {
 public:
  /// How far the account's tag may lead virtual time, in quanta, for its light frames to pass other flows' backlogs.
  static constexpr double kMaxPriorityLead = 2;

  Account(std::string name, std::size_t shard_count, WireRate pacing_rate, Timestamp now)
      : name_(std::move(name)), shares_(pacing_rate), clock_(shares_, shard_count, now) {}

  [[nodiscard]] const std::string& get_name() const { return name_; }
  /// Takes nothing if the operator has not configured the account.
  void set_settings(const std::optional<AccountSettings>& settings, Timestamp now);
  [[nodiscard]] bool is_configured() const { return is_configured_.load(std::memory_order_relaxed); }

  /// Counts an active session, unless that would exceed `max_sessions` and `is_forced` is false.
  [[nodiscard]] bool acquire_slot(bool is_forced);
  void release_slot() { --session_count_; }
  [[nodiscard]] bool has_free_slot() const { return session_count_ < max_session_count_; }

  /// Returns the demand of the account as one flow, given those of its flows.
  [[nodiscard]] FlowDemand sum_demands(std::span<const FlowDemand> demands);
  /// Divides the account's part of `uplink_shares` among the `demands` of its flows.
  void update_shares(std::span<const FlowDemand> demands, const FairShares& uplink_shares);
  [[nodiscard]] FairShares& get_shares() { return shares_; }
  [[nodiscard]] WireRate get_offered_rate() const { return offered_rate_.load(std::memory_order_relaxed); }
  [[nodiscard]] bool is_overloaded() const { return get_offered_rate() > shares_.get_pacing_rate(); }
  /// Returns whether `max_rate` is under the account's share of the uplink.
  [[nodiscard]] bool is_capped() const { return is_capped_; }

  /// Publishes a shard's head, and the bytes that it has `sent` for the account since its previous call.
  [[nodiscard]] AccountPermit exchange_head(std::size_t shard_index, const ShardHead& head, WireBytes sent,
                                            const ServiceOrder& uplink_order, bool is_batching, Timestamp now);
  [[nodiscard]] AccountStatus get_status() const;

 private:
  std::string name_;
  std::atomic<bool> is_configured_ = false;
  std::atomic<bool> is_capped_ = false;
  std::atomic<std::size_t> session_count_ = 0;
  std::atomic<std::size_t> max_session_count_ = SIZE_MAX;
  std::atomic<WireRate> offered_rate_;
  FairShares shares_;

  mutable std::mutex mutex_;  // Guards the members below.
  AccountSettings settings_;
  std::optional<TokenBucket> rate_limit_;
  ServiceClock clock_;
  VirtualTime tag_ = 0;
  VirtualTime uplink_time_ = 0;  // The latest virtual time that any shard has reported.
  WireBytes sent_;
};

}  // namespace vuora
