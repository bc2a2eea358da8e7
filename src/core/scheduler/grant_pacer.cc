#include "core/scheduler/grant_pacer.h"

#include <algorithm>
#include <cmath>
#include <utility>

namespace vuora {
namespace {

constexpr double kMaxGrantFraction = 0.5;
/// Low enough for any host. It also keeps a few slow access links from delaying a small gateway's grants.
constexpr WireRate kMinAdaptedGrantRate = WireRate::from_mbps(1'000);

}  // namespace

GrantPacer::GrantPacer(WireRate pacing_rate, std::size_t shard_count, Timestamp now)
    : shard_count_(shard_count), grant_rate_(pacing_rate * kMaxGrantFraction), update_time_(now) {}

GrantTicket GrantPacer::reserve_grant(WireBytes size, Timestamp now) {
  const std::scoped_lock lock(mutex_);
  release_grants(now);
  return {std::exchange(reserved_size_, reserved_size_ + size)};
}

Timestamp GrantPacer::get_grant_time(GrantTicket ticket, Timestamp now) {
  const std::scoped_lock lock(mutex_);
  release_grants(now);
  return now + (ticket.position - released_size_) / get_grant_rate();
}

/// When many flows are delayed together, a host or a link that they share is slower than the uplink. Keyframes granted
/// at the full rate would then expire and be asked for again, without end.
void GrantPacer::adapt_grant_rate(WireRate pacing_rate, bool is_congested, std::size_t load_count) {
  const double factor =
      std::pow(is_congested ? 0.75 : 1.2, static_cast<double>(load_count) / static_cast<double>(shard_count_));
  const std::scoped_lock lock(mutex_);
  grant_rate_ = std::min(std::max(get_grant_rate() * factor, kMinAdaptedGrantRate), pacing_rate * kMaxGrantFraction);
}

void GrantPacer::release_grants(Timestamp now) {
  if (now <= update_time_) return;
  const Duration interval = now - std::exchange(update_time_, now);
  released_size_ = std::min(released_size_ + get_grant_rate() * interval, reserved_size_);
}

}  // namespace vuora
