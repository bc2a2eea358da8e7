#pragma once

#include <algorithm>

#include "platform/io/clock.h"

namespace vuora {

/// A timeout toward which a pause of this process counts at most 250 ms. If the host stalls, the awaited thread or
/// process could not run either.
class RunningTimeout {
 public:
  explicit RunningTimeout(Duration timeout) : remaining_duration_(timeout) {}

  /// Repeats `wait_until(deadline)` until it returns true. Returns false once all calls have used up the timeout.
  template <typename Function>
  bool wait_for_event(const Function& wait_until) {
    while (true) {
      const Timestamp start_time = get_monotonic_time();
      const bool has_event = wait_until(start_time + std::min(remaining_duration_, kStepDuration));
      remaining_duration_ -= std::min<Duration>(get_monotonic_time() - start_time, kMaxCountedStepDuration);
      if (has_event || remaining_duration_ <= Duration{}) return has_event;
    }
  }

 private:
  static constexpr Duration kStepDuration = 200ms;
  static constexpr Duration kMaxCountedStepDuration = 250ms;

  Duration remaining_duration_;
};

}  // namespace vuora
