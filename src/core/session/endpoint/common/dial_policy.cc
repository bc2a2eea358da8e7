#include "core/session/endpoint/common/dial_policy.h"

#include <array>

namespace vuora {
namespace {

// The resets of a fleet that is stopped at once arrive within this time.
constexpr Duration kResetWindow = 2s;
// An end that has found a gateway after losing all waits this long for the other end, before it dials a second.
constexpr Duration kMeetingTimeout = 250ms;
// After the restart of a busy fleet, the other end's handshake waits behind thousands.
constexpr Duration kBusyRestartMeetingTimeout = 2500ms;
// In an overload, an end that reaches a gateway dials at this interval, and any other at this multiple of the lateness.
constexpr Duration kOverloadDialInterval = 30s;
constexpr int kOverloadDialFactor = 4;
// While no gateway answers, a dial has a round trip and this long to be accepted by its host, before the next one.
constexpr Duration kAcceptMargin = 40ms;
// The first, second and any further accepted dial then have this long for an echo.
constexpr std::array<Duration, 3> kQueuedDialTimeouts{600ms, 2400ms, 10s};
// A session still has its picture within 5 s of a gateway's start.
constexpr Duration kMaxLoginRepeatInterval = 3s;
// Counted from the first handshake after a restart, or from the end of the overload that follows it.
constexpr Duration kRecoveryDuration = 3s;
// A congested network delays the answers of all gateways for less time.
constexpr Duration kOutageTimeout = 3s;
// A dial after a silence of this length is free, because it may belong to an outage.
constexpr Duration kFreeDialSilence = 1s;
// A session whose primary has worked for this long has its whole total budget again.
constexpr Duration kRefillDelay = 3s;
constexpr Duration kMinRetryDelay = 10ms;

}  // namespace

void DialPolicy::set_situation(const DialSituation& situation, Timestamp now) {
  if (situation_.purpose != DialPurpose::standby && situation.purpose == DialPurpose::standby) {
    // The session no longer needs the dials that busy gateways have invited.
    for (GatewayRanking::Entry& entry : ranking_.get_entries()) {
      if (const auto time = std::exchange(entry.invited_time, std::nullopt))
        entry.retry_time = entry.relaxed_retry_time = *time;
    }
  }
  situation_ = situation;
  if (situation.purpose != DialPurpose::standby) trouble_time_ = now;
  if (is_at_rest()) recovery_end_time_ = Timestamp::min();
  if (has_fleet_restarted(now) && situation.overload_start_time) recovery_end_time_ = now + kRecoveryDuration;
  if (now - trouble_time_ >= kRefillDelay) budget_.refill_total();
  if (situation.purpose == DialPurpose::standby && situation.has_spare_gateway) budget_.end_backoff();
  if (!std::exchange(has_new_reset_, false) || is_fleet_restarting_ || situation.answering_count > 0 ||
      is_fleet_small())
    return;
  const auto is_reset = [now](const GatewayRanking::Entry& entry) { return entry.reset_time > now - kResetWindow; };
  if (std::ranges::count_if(ranking_.get_entries(), is_reset) < 2) return;
  is_fleet_restarting_ = true;
  restart_time_ = now;
  // The two ends have seen these resets in different orders.
  for (GatewayRanking::Entry& entry : ranking_.get_entries())
    entry.reset_time = is_reset(entry) ? now : Timestamp::min();
  budget_.restart_at(now);
}

bool DialPolicy::is_fleet_overloaded(Timestamp now) const {
  const Duration setup_duration = (kSetupRoundTripCount * situation_.round_trip) + kOverloadLateness;
  return situation_.overload_start_time ||
         (!situation_.has_prompt_gateway && situation_.queued_dial_count > 0 && now >= dial_time_ + setup_duration);
}

Timestamp DialPolicy::get_hold_end_time() const {
  Duration delay{};
  if (const std::optional<Timestamp> start_time = situation_.overload_start_time) {
    // Only a second gateway can show that a late primary has a fault of its own.
    if (situation_.count_reached_gateways() > (situation_.has_answering_primary ? 1U : 0U))
      return std::max(dial_time_, *start_time) + kOverloadDialInterval;
    delay = kOverloadDialFactor * situation_.lateness;
  }
  // A distant client has no time to dial one gateway after another.
  if (situation_.has_prompt_gateway || situation_.round_trip > kLongRoundTrip) return dial_time_ + delay;
  if (situation_.queued_dial_count > 0) {
    const std::size_t index = situation_.queued_dial_count - (is_fleet_restarting_ ? 0 : 1);
    delay += kQueuedDialTimeouts[std::min(index, kQueuedDialTimeouts.size() - 1)];
  } else if (answer_time_ != Timestamp::min() && situation_.has_connection) {
    delay += situation_.round_trip + kAcceptMargin;
  }
  return dial_time_ + delay;
}

bool DialPolicy::is_held(const GatewayRanking::Entry& entry, Payer payer, Timestamp now) const {
  if (is_fleet_small()) return false;
  if (payer != Payer::prepaid && now < meeting_end_time_) return true;
  if (has_fleet_restarted(now) && !situation_.has_counterpart) {
    // The other end may still be on its way to the gateway that this one has found.
    if (situation_.count_reached_gateways() > 0 && now < restart_meeting_end_time_) return true;
    if (entry.rank == 0 && entry.failure_count == 0) return false;
  }
  if (now >= get_hold_end_time()) return false;
  if (payer != Payer::prepaid || entry.failure_count > 0) return true;
  // An end follows its desktop or a referral also in an overload, if it has too few gateways for a session in trouble.
  return situation_.overload_start_time && situation_.count_reached_gateways() >= 2;
}

bool DialPolicy::permits_dial(const GatewayRanking::Entry& entry, Payer payer, Timestamp now) const {
  if (entry.invited_time) return now >= *entry.invited_time;
  if (is_held(entry, payer, now)) return false;
  const bool follows_desktop = role_ == Role::client && payer == Payer::prepaid && entry.failure_count == 0;
  if (!follows_desktop && is_served_budget_spent(now)) return false;
  if (counts_towards_total(entry, payer, now) && is_budget_spent(now)) return false;
  if (is_fleet_small()) return now >= entry.retry_time;
  if (now < (situation_.has_spare_gateway ? entry.relaxed_retry_time : entry.retry_time)) return false;
  // Both ends go round the ranking, at the same pace, until a gateway answers.
  const auto precedes_entry = [&](const GatewayRanking::Entry& other) {
    return other.is_member && other.reset_time < entry.reset_time;
  };
  if (is_fleet_restarting_ && std::ranges::any_of(ranking_.get_entries(), precedes_entry)) return false;
  const bool is_optional = payer == Payer::optional && situation_.has_spare_gateway;
  return payer == Payer::prepaid ||
         budget_.permits_dial(is_optional ? DialBudget::Kind::optional : DialBudget::Kind::needed, now);
}

void DialPolicy::record_dial(GatewayRanking::Entry& entry, Payer payer, Timestamp now) {
  if (counts_towards_total(entry, payer, now)) charge_total(now);
  entry.dial_time = dial_time_ = now;
  first_dial_time_ = std::min(first_dial_time_, now);
  if (is_fleet_restarting_) entry.reset_time = now + 1ns;
  entry.referral_time = Timestamp::min();
  const bool is_invited = std::exchange(entry.invited_time, std::nullopt).has_value();
  if (is_invited || is_fleet_small() || payer == Payer::prepaid) return;
  if (payer == Payer::optional && situation_.has_spare_gateway) {
    if (entry.consecutive_failure_count == 0) budget_.charge_dial(DialBudget::Kind::optional, now);
  } else {
    budget_.charge_dial(DialBudget::Kind::needed, now);
    // Dials that no host accepts cost the fleet nothing, and must find the end of an outage at once.
    if (situation_.answering_count > 0 || situation_.queued_dial_count > 0) budget_.back_off(now);
  }
}

bool DialPolicy::acquire_repetition(Timestamp now) {
  // A host that accepts a dial shows that the link works, so the other streams are only waiting too.
  if (!is_fleet_small() && situation_.queued_dial_count > 0 && !situation_.has_prompt_gateway) return false;
  if (situation_.overload_start_time && now < get_hold_end_time()) return false;
  if (is_served_budget_spent(now)) return false;
  // A seed address that is too busy to accept dials looks like an outage.
  if (answer_time_ == Timestamp::min() &&
      now - dial_time_ < std::min((dial_time_ - first_dial_time_) / 2, kMaxLoginRepeatInterval))
    return false;
  if (is_dial_costly(now)) {
    if (is_budget_spent(now)) return false;
    charge_total(now);
  }
  dial_time_ = now;
  return true;
}

void DialPolicy::charge_served(Timestamp now) {
  // Dials that are free, or that ran at once, leave no debt.
  if (is_served() && !is_served_budget_spent(now)) budget_.charge_dial(DialBudget::Kind::served, now);
}

void DialPolicy::charge_total(Timestamp now) {
  if (answer_time_ > now - kFreeDialSilence) budget_.charge_dial(DialBudget::Kind::total, now);
}

bool DialPolicy::is_dial_costly(Timestamp now) const {
  return situation_.purpose != DialPurpose::standby && situation_.has_connection && answer_time_ > now - kOutageTimeout;
}

void DialPolicy::record_reset(const DialTarget& target, Timestamp now) {
  if (GatewayRanking::Entry* entry = ranking_.find_entry(target)) {
    entry->reset_time = is_fleet_restarting_ ? std::max(entry->reset_time, restart_time_) : now;
    entry->relaxed_retry_time = std::max(entry->relaxed_retry_time, now + budget_.get_needed_interval());
  }
  has_new_reset_ = true;
}

void DialPolicy::record_busy_gateway(const DialTarget& target, Duration retry_delay, Timestamp now) {
  const Timestamp retry_time = now + std::clamp<Duration>(retry_delay, kMinRetryDelay, kMaxRetryDelay);
  if (GatewayRanking::Entry* entry = ranking_.find_entry(target)) entry->invited_time = retry_time;
  is_fleet_restarting_ = false;
  // The other gateways are probably busy too.
  if (situation_.purpose != DialPurpose::standby) budget_.defer_past(retry_time);
}

void DialPolicy::record_handshake(bool has_busy_gateway, Timestamp now) {
  charge_served(now);
  // Both ends go down the same ranking. A distant client has no time to wait.
  if (situation_.purpose == DialPurpose::resume && !situation_.has_prompt_gateway &&
      situation_.round_trip <= kLongRoundTrip && now >= meeting_end_time_ + kRecoveryDuration) {
    meeting_end_time_ = now + kMeetingTimeout;
  }
  if (!std::exchange(is_fleet_restarting_, false)) return;
  for (GatewayRanking::Entry& entry : ranking_.get_entries()) {
    ranking_.clear_failures(entry.target, now);
    entry.consecutive_failure_count = 0;
    // Ends that have found different gateways meet at the top of the ranking, so a walk starts there.
    entry.dial_time = Timestamp::min();
  }
  recovery_end_time_ = now + kRecoveryDuration;
  restart_meeting_end_time_ = now + (has_busy_gateway ? kBusyRestartMeetingTimeout : kMeetingTimeout);
  budget_.restart_at(restart_meeting_end_time_);
}

}  // namespace vuora
