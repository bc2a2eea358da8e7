#include "core/session/endpoint/carried_path.h"

#include <cmath>

#include "core/congestion/congestion_controller.h"

namespace vuora {
namespace {

// The client's copy of the capacity estimate is renewed when it errs by this fraction, at most once per interval.
constexpr double kPathCopyThreshold = 0.05;
constexpr Duration kMinPathCopyInterval = 500ms;
// A gateway renews its pacing limit with at least this much lifetime left, so the copy's capacity is proven that long.
constexpr Duration kCopiedLimitLifetime = 650ms;

}  // namespace

bool CarriedPath::update_estimate(const PathEstimate& path, const ClockOffset& clock, Timestamp now) {
  pacing_limit_ = path.pacing_limit;
  pacing_limit_.expiry_time -= clock.get_earliest_gateway_time(now) - now;
  if (path.capacity <= WireRate{}) return false;
  path_ = path;
  const bool is_copy_current = std::abs((copied_capacity_ / path.capacity) - 1) < kPathCopyThreshold &&
                               is_startup_limit(path.pacing_limit) == is_copy_from_startup_;
  if (now < copy_time_ || is_copy_current) return false;
  is_copy_from_startup_ = is_startup_limit(path.pacing_limit);
  copied_capacity_ = path.capacity;
  copy_time_ = now + kMinPathCopyInterval;
  return true;
}

void CarriedPath::restore_copy(const FailureReport& report, Timestamp now) {
  path_ = report.path;
  pacing_limit_ = {std::min(path_.capacity, path_.pacing_limit.rate), now - report.path_age + kCopiedLimitLifetime};
  if (is_startup_limit(path_.pacing_limit)) pacing_limit_ = {};  // Nothing had proved the capacity yet.
}

void CarriedPath::handle_client_change() {
  // The new client may be on the same link or on another, so it starts at the lower of the two rates.
  path_ = {.capacity = path_.capacity < kInitialCapacity ? path_.capacity : WireRate{}};
  copied_capacity_ = {};
}

PathEstimate CarriedPath::prepare_activation(Epoch epoch, Timestamp client_start_time, const ClockOffset& clock,
                                             Timestamp now) {
  // A client that starts soon after the desktop may replace one that never attached.
  const bool has_waited = client_start_time > creation_time_ + 2 * kPacingLimitLifetime;
  if (epoch == 1) {
    pacing_limit_ = create_startup_limit(has_waited ? client_start_time : std::min(creation_time_, client_start_time));
  }
  path_.pacing_limit = pacing_limit_;
  path_.pacing_limit.expiry_time += clock.get_earliest_gateway_time(now) - now;
  return path_;
}

}  // namespace vuora
