#pragma once

#include <string>

#include "core/base/error.h"
#include "core/protocol/frame.h"

namespace vuora {

/// Throws InputError unless `number` is under kMaxMonitorCount.
[[nodiscard]] inline MonitorId convert_monitor_id(std::uint32_t number) {
  if (number < kMaxMonitorCount) return static_cast<MonitorId>(number);
  throw InputError("monitor_id must be less than " + std::to_string(kMaxMonitorCount) + ", got " +
                   std::to_string(number));
}

[[nodiscard]] constexpr MonitorMask get_monitor_bit(std::size_t monitor_id) {
  return static_cast<MonitorMask>(1U << monitor_id);
}

/// Returns the mask of the first `count` monitors.
[[nodiscard]] constexpr MonitorMask create_monitor_mask(std::size_t count) {
  return static_cast<MonitorMask>((1U << count) - 1);
}

/// Several monitors' encoders, with separate clocks of 30 Hz or more, answer one grant within this time.
inline constexpr Duration kMaxAnswerSpread = 50ms;

}  // namespace vuora
