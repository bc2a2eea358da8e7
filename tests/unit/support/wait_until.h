#pragma once

#include <functional>
#include <thread>

#include "platform/io/clock.h"

namespace vuora {

/// Only a failing test waits this long.
inline constexpr Duration kTestTimeout = 30s;

/// Returns whether `condition` became true within kTestTimeout.
[[nodiscard]] inline bool wait_until(const std::function<bool()>& condition) {
  const Timestamp deadline = get_monotonic_time() + kTestTimeout;
  while (!condition() && get_monotonic_time() < deadline) std::this_thread::sleep_for(1ms);
  return condition();
}

}  // namespace vuora
