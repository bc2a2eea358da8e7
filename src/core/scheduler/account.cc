#include "core/scheduler/account.h"

namespace vuora {
namespace {

/// An overloaded account makes up for this much time in which it waited for the uplink or a stall.
constexpr Duration kRateLimitDepth = 45ms;
/// Any other account has saved that time by being idle, and a storm's first second must not add it to the flows' leads.
constexpr Duration kIdleRateLimitDepth = 15ms;
/// Messages always leave, so without a limit on their debt they could stop the video long after they end.
constexpr Duration kMaxRateLimitDebt = 250ms;
/// How far the tag may trail virtual time, in quanta. An overloaded account only waits for its paths or desktops.
constexpr double kMaxAccountCredit = 1;
constexpr double kMaxOverloadedAccountCredit = 2;
/// A larger lead stems from messages, or from a larger share. Repaying it would stop the account's light frames.
constexpr double kMaxAccountLead = Account::kMaxPriorityLead + 1;

}  // namespace

void Account::set_settings(const std::optional<AccountSettings>& settings, Timestamp now) {
  if (!settings && !is_configured()) return;
  const std::scoped_lock lock(mutex_);
  settings_ = settings.value_or(AccountSettings{});
  max_session_count_ = settings_.max_sessions ? *settings_.max_sessions : SIZE_MAX;
  if (!settings_.max_rate) {
    rate_limit_.reset();
  } else if (rate_limit_) {
    rate_limit_->set_rate(*settings_.max_rate);
  } else {
    rate_limit_.emplace(*settings_.max_rate, kRateLimitDepth, now);
  }
  is_configured_ = settings.has_value();
}

bool Account::acquire_slot(bool is_forced) {
  std::size_t count = session_count_;
  while (is_forced || count < max_session_count_) {
    if (session_count_.compare_exchange_weak(count, count + 1)) return true;
  }
  return false;
}

FlowDemand Account::sum_demands(std::span<const FlowDemand> demands) {
  FlowDemand total{.account = shared_from_this()};
  for (const FlowDemand& demand : demands) {
    total.rate = total.rate + demand.rate + demand.message_rate + demand.protocol_rate;
    total.offered_rate = total.offered_rate + demand.offered_rate + demand.message_rate + demand.protocol_rate;
  }
  offered_rate_ = total.offered_rate;
  const std::scoped_lock lock(mutex_);
  total.weight = settings_.weight;
  total.rate = std::min(total.rate, settings_.max_rate.value_or(total.rate));
  total.offered_rate = std::min(total.offered_rate, settings_.max_rate.value_or(total.offered_rate));
  return total;
}

void Account::update_shares(std::span<const FlowDemand> demands, const FairShares& uplink_shares) {
  std::unique_lock lock(mutex_);
  const auto [weight, max_rate] = std::pair(settings_.weight, settings_.max_rate);
  lock.unlock();
  const WireRate share = uplink_shares.get_fair_share(weight);
  const WireRate rate = std::min(share, max_rate.value_or(share));
  is_capped_ = rate < share;
  ParentShare parent{.storm_rate = uplink_shares.get_contended_share(weight)};
  if (get_offered_rate() <= share) {
    parent.catch_up_size = {uplink_shares.get_catch_up_size().count / std::max(std::ssize(demands), std::ptrdiff_t{1})};
  }
  shares_.update_shares(demands, rate, compute_share_per_weight(demands, rate), parent);
}

AccountPermit Account::exchange_head(std::size_t shard_index, const ShardHead& head, WireBytes sent,
                                     const ServiceOrder& uplink_order, bool is_batching, Timestamp now) {
  const std::scoped_lock lock(mutex_);
  const auto weight = static_cast<double>(settings_.weight);
  const WireRate storm_rate = std::min(uplink_order.share * weight, shares_.get_pacing_rate());
  const VirtualTime quantum = static_cast<double>(std::max(storm_rate * kQuantumDuration, kMinQuantum).count) / weight;
  uplink_time_ = std::max(uplink_time_, uplink_order.virtual_time);
  // Several shards serve the account at once, and the virtual time waits for the slowest one's report.
  const VirtualTime max_lead = (kMaxAccountLead * quantum) + (static_cast<double>(sent.count) / weight) +
                               compute_service(shares_.get_pacing_rate() / weight, kQuantumDuration);
  const VirtualTime max_credit = (is_overloaded() ? kMaxOverloadedAccountCredit : kMaxAccountCredit) * quantum;
  tag_ =
      std::clamp(tag_ + (static_cast<double>(sent.count) / weight), uplink_time_ - max_credit, uplink_time_ + max_lead);
  sent_ += sent;
  if (rate_limit_ && rate_limit_->get_ready_time() < now + kMaxRateLimitDebt) {
    const WireBytes idle_size = rate_limit_->get_balance(now) - rate_limit_->get_rate() * kIdleRateLimitDepth;
    const WireBytes size = sent + (is_overloaded() ? WireBytes{} : std::max(idle_size, {}));
    if (size.count > 0) rate_limit_->charge_bytes(size, now);
  }
  return {.order = clock_.exchange_head(shard_index, head, is_batching, now),
          .tag = tag_,
          .quantum = quantum,
          .weight = settings_.weight,
          .rate_limit = rate_limit_};
}

AccountStatus Account::get_status() const {
  const std::scoped_lock lock(mutex_);
  // Only active sessions update the rates.
  if (session_count_ == 0) return {.settings = settings_, .sent = sent_};
  return {.settings = settings_,
          .session_count = session_count_,
          .offered_rate = offered_rate_,
          .share = shares_.get_pacing_rate(),
          .share_per_weight = shares_.get_fair_share(1),
          .sent = sent_};
}

}  // namespace vuora
