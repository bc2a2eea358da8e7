#include "core/session/endpoint/dial_policy.h"

namespace vuora {
namespace {

// The resets of a fleet that is stopped at once arrive within this time.
constexpr Duration kResetWindow = 2s;
// An end that has found a gateway after a restart waits this long for the other one, before it dials a second.
constexpr Duration kMeetingTimeout = 250ms;
// If this many gateways have received a dial and not answered, the whole fleet is stalled.
constexpr std::size_t kStalledFleetDialCount = 5;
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
  if (now - trouble_time_ >= kRefillDelay) budget_.refill_total();
  if (situation.purpose == DialPurpose::standby && situation.has_spare_gateway) budget_.end_backoff();
  if (situation.queued_dial_count >= kStalledFleetDialCount) budget_.defer_past(now);
  if (!std::exchange(has_new_reset_, false) || is_fleet_restarting_ || situation.has_answering_gateway ||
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

bool DialPolicy::permits_dial(const GatewayRanking::Entry& entry, Payer payer, Timestamp now) const {
  if (entry.invited_time) return now >= *entry.invited_time;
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
  entry.dial_time = now;
  if (is_fleet_restarting_) entry.reset_time = now + 1ns;
  entry.referral_time = Timestamp::min();
  const bool is_invited = std::exchange(entry.invited_time, std::nullopt).has_value();
  if (is_invited || is_fleet_small() || payer == Payer::prepaid) return;
  if (payer == Payer::optional && situation_.has_spare_gateway) {
    if (entry.consecutive_failure_count == 0) budget_.charge_dial(DialBudget::Kind::optional, now);
  } else {
    budget_.charge_dial(DialBudget::Kind::needed, now);
    // Dials that no host accepts cost the fleet nothing, and must find the end of an outage at once.
    if (situation_.has_answering_gateway || situation_.queued_dial_count > 0) budget_.back_off(now);
  }
}

bool DialPolicy::acquire_repetition(Timestamp now) {
  if (!is_dial_costly(now)) return true;
  if (is_budget_spent(now)) return false;
  charge_total(now);
  return true;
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

void DialPolicy::record_handshake(Timestamp now) {
  if (!std::exchange(is_fleet_restarting_, false)) return;
  for (GatewayRanking::Entry& entry : ranking_.get_entries()) {
    ranking_.clear_failures(entry.target, now);
    entry.consecutive_failure_count = 0;
  }
  budget_.restart_at(now + kMeetingTimeout);
}

}  // namespace vuora
