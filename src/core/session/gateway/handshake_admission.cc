#include "core/session/gateway/handshake_admission.h"

#include <algorithm>

namespace vuora {
namespace {

/// The part of the burst that each purpose may use.
constexpr EnumArray<DialPurpose, double> kBurstFractions{{1.0, 0.75, 0.5}};
/// Both ends of a session together. It exceeds what their dial budgets permit for one gateway.
constexpr Duration kSessionDialInterval = 250ms;
constexpr int kSessionDialBurst = 16;
constexpr int kCostSmoothingDivisor = 32;
/// A pause of the process during one handshake says nothing about the next.
constexpr int kMaxCostRatio = 8;

}  // namespace

HandshakeAdmission::HandshakeAdmission(HandshakeBudget budget, Timestamp now) : budget_(budget), paid_time_(now) {
  last_retry_times_.values.fill(now);
}

std::optional<Duration> HandshakeAdmission::admit_handshake(SessionId session_id, DialPurpose purpose, Timestamp now) {
  const bool is_within_rate = charge_session(session_id, now);
  if (!is_within_rate) purpose = DialPurpose::standby;
  const Duration interval = from_seconds(to_seconds(mean_cost_) / budget_.core_count);
  const Timestamp ready_time = paid_time_ - from_seconds(to_seconds(budget_.burst_duration) * kBurstFractions[purpose]);
  if (ready_time <= now) {
    paid_time_ = std::max(paid_time_, now) + interval;
    return std::nullopt;
  }
  if (!is_within_rate) return kMaxRetryDelay;
  // The dial follows the refused ones of its own and of each earlier purpose, and delays those of each later purpose.
  Timestamp retry_time = ready_time;
  for (const DialPurpose other : kEnumValues<DialPurpose>) {
    Timestamp& last_retry_time = last_retry_times_[other];
    if (other <= purpose) retry_time = std::max(retry_time, last_retry_time);
    if (other >= purpose) {
      last_retry_time = std::min(std::max(last_retry_time, retry_time) + interval, now + kMaxRetryDelay);
    }
  }
  return last_retry_times_[purpose] - now;
}

void HandshakeAdmission::record_cost(Duration cost) {
  mean_cost_ += (std::min(cost, mean_cost_ * kMaxCostRatio) - mean_cost_) / kCostSmoothingDivisor;
}

bool HandshakeAdmission::charge_session(SessionId session_id, Timestamp now) {
  SessionRate& rate = session_rates_[session_id % session_rates_.size()];
  if (rate.session_id != session_id) rate = {.session_id = session_id};
  if (rate.paid_time >= now + (kSessionDialInterval * kSessionDialBurst)) return false;
  rate.paid_time = std::max(rate.paid_time, now) + kSessionDialInterval;
  return true;
}

}  // namespace vuora
