#pragma once

#include <concepts>

#include "core/base/time.h"

namespace vuora {

/// Simultaneous readings of the monotonic clock and another one.
template <typename OtherTime>
struct ClockPair {
  Timestamp monotonic_time;
  OtherTime other_time{};
};

/// Repeats the readings if the thread was preempted between them. With a slow clock source every attempt appears so,
/// and the closest pair of a bounded number is returned.
[[nodiscard]] auto read_clock_pair(std::invocable auto read_monotonic_time, std::invocable auto read_other_time) {
  constexpr Duration kMaxReadInterval = 20us;
  constexpr int kMaxAttemptCount = 3;
  ClockPair<decltype(read_other_time())> closest_pair;
  Duration min_interval = Duration::max();
  for (int count = 0; count < kMaxAttemptCount && min_interval >= kMaxReadInterval; ++count) {
    const Timestamp start_time = read_monotonic_time();
    const auto other_time = read_other_time();
    const Timestamp end_time = read_monotonic_time();
    if (end_time - start_time >= min_interval) continue;
    min_interval = end_time - start_time;
    closest_pair = {end_time, other_time};
  }
  return closest_pair;
}

}  // namespace vuora
