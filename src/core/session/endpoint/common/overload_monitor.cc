#include "core/session/endpoint/common/overload_monitor.h"

#include <utility>

#include "core/protocol/rendezvous.h"

namespace vuora {
namespace {

// An end that has run on time for this long is not short of CPU time.
constexpr Duration kOwnLatenessLifetime = 500ms;
constexpr Duration kUnsteadyLifetime = 3s;
constexpr Duration kMinExitDelay = 500ms;
constexpr Duration kExitDelaySpread = 3500ms;

}  // namespace

OverloadMonitor::OverloadMonitor(std::uint64_t seed)
    : max_exit_delay_(kMinExitDelay + Duration{mix_bits(seed) % kExitDelaySpread.count()}) {}

void OverloadMonitor::set_common_lateness(Duration lateness, bool is_shared, Timestamp now) {
  common_lateness_ = lateness;
  is_shared_ = is_shared;
  echo_time_ = now;
  if (is_shared && lateness >= kOverloadLateness / 4) unsteady_end_time_ = now + kUnsteadyLifetime;
}

void OverloadMonitor::update_state(Duration own_lateness, Timestamp now) {
  if (own_late_time_ < now - std::max(own_lateness, Duration{}) - kOwnLatenessLifetime)
    repeated_own_lateness_ = last_own_lateness_ = {};
  if (own_lateness >= kOverloadLateness) {
    repeated_own_lateness_ = std::min(own_lateness, std::exchange(last_own_lateness_, own_lateness));
    own_late_time_ = now;
  }
  // Without any echo, even a late one, this is an outage, whose end must be found at once.
  if (last_own_lateness_ == 0ns && now > echo_time_ + kStandbyHeartbeatInterval + get_tolerance()) {
    common_lateness_ = {};
    end_time_ = std::min(end_time_, now);
  }
  if (get_lateness() >= kOverloadLateness) {
    start_time_ = start_time_.value_or(now);
    // A brief overload delays nothing afterwards, and one prompt gateway refutes that of a single other.
    if (is_shared_ || repeated_own_lateness_ > 0ns) end_time_ = now + std::min(now - *start_time_, max_exit_delay_);
  } else if (now >= end_time_) {
    start_time_.reset();
  }
}

}  // namespace vuora
