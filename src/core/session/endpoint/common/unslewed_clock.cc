#include "core/session/endpoint/common/unslewed_clock.h"

#include <algorithm>
#include <iterator>

namespace vuora {

void UnslewedClock::record_slew(Timestamp now) {
  if (!readings_.empty() && now <= readings_.back().time) return;
  if (readings_.size() >= 2 && readings_.back().time - readings_[readings_.size() - 2].time < kMinReadingInterval) {
    readings_.pop_back();
  }
  readings_.push_back({now, read_slew_()});
}

Timestamp UnslewedClock::remove_slew(Timestamp time) const {
  if (readings_.empty()) return time;
  if (time >= readings_.back().time) return time - readings_.back().slew;
  if (time <= readings_.front().time) return time - readings_.front().slew;
  const auto next = std::ranges::lower_bound(readings_, time, {}, &Reading::time);
  const Reading& previous = *std::prev(next);
  const double fraction = to_seconds(time - previous.time) / to_seconds(next->time - previous.time);
  return time - previous.slew - from_seconds(fraction * to_seconds(next->slew - previous.slew));
}

}  // namespace vuora
