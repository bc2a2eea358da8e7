#include "gateway/directory/fleet_backoff.h"

#include <algorithm>

namespace vuora {
namespace {

/// Over the full range, the fleet makes 125 calls a second. That many listings of 1,000 entries take 3 cores of etcd.
constexpr Duration kRangePerMember = 8ms;
/// A first retry follows within a second, and the fourth has the full range.
constexpr int kFirstRangeDivisor = 8;
/// Time resets the range, and success does not: an overloaded service still answers some calls.
constexpr Duration kResetTimeout = 30s;

}  // namespace

Duration FleetBackoff::choose_retry_delay(std::size_t member_count, Timestamp now) {
  range_divisor_ = now >= reset_time_ ? kFirstRangeDivisor : std::max(range_divisor_ / 2, 1);
  reset_time_ = now + kResetTimeout;
  return choose_full_delay(member_count) / range_divisor_;
}

Duration FleetBackoff::choose_full_delay(std::size_t member_count) {
  const Duration range = std::min<Duration>(kRangePerMember * member_count, kMaxDelay);
  return Duration{std::uniform_int_distribution<Duration::rep>(0, range.count())(generator_)};
}

}  // namespace vuora
