#pragma once

#include <algorithm>
#include <array>
#include <limits>

#include "core/base/units.h"

namespace vuora {

/// Service in wire bytes per unit of weight. The gateway's virtual time is the tag of a backlogged flow that is exactly
/// on its share. It never decreases.
using VirtualTime = double;

/// The head tag of an empty queue.
inline constexpr VirtualTime kNoTag = std::numeric_limits<VirtualTime>::infinity();

/// Returns the service that `share`, which is per unit of weight, gives in `duration`.
[[nodiscard]] inline VirtualTime compute_service(WireRate share, Duration duration) {
  return share.bytes_per_second * to_seconds(duration);
}

/// One shard's record of the virtual time in each recent millisecond.
class VirtualTimeHistory {
 public:
  void record_value(VirtualTime value, Timestamp now) {
    const std::int64_t tick = now.time_since_epoch() / 1ms;
    for (tick_ = std::max(tick_, tick - kTickCount); tick_ < tick;) values_[get_index(++tick_)] = value;
  }

  /// Returns the virtual time `age` before the last record, or the oldest one that is known.
  [[nodiscard]] VirtualTime get_value(Duration age) const {
    return values_[get_index(tick_ - std::clamp<std::int64_t>(age / 1ms, 0, kTickCount - 1))];
  }

 private:
  static constexpr std::int64_t kTickCount = 128;

  [[nodiscard]] static std::size_t get_index(std::int64_t tick) { return static_cast<std::size_t>(tick) % kTickCount; }

  std::int64_t tick_ = 0;
  std::array<VirtualTime, kTickCount> values_{};
};

}  // namespace vuora
