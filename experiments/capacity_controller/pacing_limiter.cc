#include "pacing_limiter.h"

#include <algorithm>

namespace vuora::capacity_controller {
namespace {

/// The rest of the promised 1.25 is for the error of a bound.
constexpr double kMaxProvenGain = 1.2;
/// Applies without any bound. A lower rate would delay the recovery from an outage. On a slower link, the estimate
/// decides.
constexpr PacingLimit kDefaultLimit{.rate = WireRate::from_mbps(2) * kMaxProvenGain, .expiry_time = kNever};
constexpr Duration kAssumptionLifetime = 1s;

}  // namespace

void PacingLimiter::add_capacity_bound(WireRate bound, Timestamp send_time) {
  add_limit({.rate = bound * kMaxProvenGain, .expiry_time = send_time + kPacingLimitLifetime});
}

void PacingLimiter::assume_capacity(WireRate capacity, Timestamp now) {
  add_limit({.rate = capacity * kMaxProvenGain, .expiry_time = now + kAssumptionLifetime});
}

void PacingLimiter::add_limit(const PacingLimit& limit) {
  if (limit.rate <= kDefaultLimit.rate) return;
  // A limit that outlives a higher one by less than this is not stored, so that kMaxLimitCount limits span a lifetime.
  constexpr Duration kResolution = kPacingLimitLifetime / static_cast<int>(kMaxLimitCount - 1);
  const auto first_lower =
      std::ranges::find_if(limits_, [&](const PacingLimit& other) { return other.rate <= limit.rate; });
  if (first_lower != limits_.begin() && limit.expiry_time < std::prev(first_lower)->expiry_time + kResolution) return;
  const auto first_later = std::find_if(
      first_lower, limits_.end(), [&](const PacingLimit& other) { return other.expiry_time > limit.expiry_time; });
  const auto position = limits_.erase(first_lower, first_later);
  if (limits_.size() < kMaxLimitCount) limits_.insert(position, limit);
}

void PacingLimiter::expire_limits(Timestamp now) {
  while (!limits_.empty() && limits_.front().expiry_time <= now) limits_.erase(limits_.begin());
}

PacingLimit PacingLimiter::get_limit() const { return limits_.empty() ? kDefaultLimit : limits_.front(); }

PacingLimit PacingLimiter::find_last_limit(WireRate rate) const {
  if (rate <= kDefaultLimit.rate) return kDefaultLimit;
  const auto last =
      std::find_if(limits_.rbegin(), limits_.rend(), [&](const PacingLimit& limit) { return limit.rate >= rate; });
  return last == limits_.rend() ? get_limit() : *last;
}

}  // namespace vuora::capacity_controller
