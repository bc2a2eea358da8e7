#pragma once

#include "core/scheduler/shared_uplink.h"

namespace vuora {

/// The rates that one flow can expect: from its account if that is configured, and otherwise from the uplink.
/// FairShares and SharedUplink define them.
class FlowShare {
 public:
  explicit FlowShare(SharedUplink& uplink) : uplink_(uplink), shares_(&uplink.get_shares()) {}
  FlowShare(const FlowShare&) = delete;
  FlowShare& operator=(const FlowShare&) = delete;
  ~FlowShare() { set_backlogged_weight(0); }

  /// Takes the session's account, which may be null. Call it again to follow a change of its settings.
  void select_account(const std::shared_ptr<Account>& account) {
    const bool is_shared = account && account->is_configured() && uplink_.get_kind() == SchedulerKind::fair;
    if (account_.get() == (is_shared ? account.get() : nullptr)) return;
    const std::uint32_t weight = backlogged_weight_;
    set_backlogged_weight(0);
    account_ = is_shared ? account : nullptr;
    shares_ = is_shared ? &account_->get_shares() : &uplink_.get_shares();
    set_backlogged_weight(weight);
  }
  /// Returns null unless the flow shares as part of an account.
  [[nodiscard]] const std::shared_ptr<Account>& get_account() const { return account_; }

  /// Takes the flow's weight while its backlog slows the other flows, and otherwise 0.
  void set_backlogged_weight(std::uint32_t weight) {
    if (weight == backlogged_weight_) return;
    shares_->add_backlogged_weight(std::int64_t{weight} - backlogged_weight_);
    backlogged_weight_ = weight;
  }

  [[nodiscard]] WireRate get_fair_share(std::uint32_t weight) const { return shares_->get_fair_share(weight); }
  [[nodiscard]] WireRate get_contended_share(std::uint32_t weight) const {
    return shares_->get_contended_share(weight);
  }
  [[nodiscard]] WireRate get_service_rate(std::uint32_t weight) const {
    return account_ ? shares_->get_service_rate(weight) : uplink_.get_service_rate(weight);
  }
  [[nodiscard]] Duration get_debt_delay(WireRate offered_rate) const {
    return uplink_.get_debt_delay(*shares_, offered_rate);
  }
  [[nodiscard]] bool is_overloaded() const {
    return uplink_.is_overloaded() || (account_ && account_->is_overloaded());
  }
  /// Returns whether the account's `max_rate`, not the uplink, sets the shares.
  [[nodiscard]] bool is_capped() const { return account_ && account_->is_capped(); }
  /// Returns the flow's part of the rate of all backlogged flows.
  [[nodiscard]] double get_backlogged_fraction() const {
    return shares_->get_backlogged_fraction(backlogged_weight_) *
           (account_ ? std::min(shares_->get_pacing_rate() / uplink_.get_pacing_rate(), 1.0) : 1);
  }

 private:
  SharedUplink& uplink_;
  FairShares* shares_;
  std::shared_ptr<Account> account_;
  std::uint32_t backlogged_weight_ = 0;
};

}  // namespace vuora
