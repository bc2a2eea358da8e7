#pragma once

#include <random>

#include "core/base/time.h"

namespace vuora {

/// Random delays for the retries of a call that every gateway makes to one service. While failures continue, the whole
/// fleet's rate of retries falls to a constant, whatever its size. A small fleet hardly waits. Sans-I/O.
class FleetBackoff {
 public:
  /// The longest delay, which a fleet of 1,000 reaches.
  static constexpr Duration kMaxDelay = 8s;

  explicit FleetBackoff(std::uint64_t seed) : generator_(seed) {}

  /// Records a failure. Returns a delay from a range that doubles with each recent failure, up to the fleet's full one.
  [[nodiscard]] Duration choose_retry_delay(std::size_t member_count, Timestamp now);
  /// Returns a delay from the fleet's full range, for a call that is too expensive to try earlier.
  [[nodiscard]] Duration choose_full_delay(std::size_t member_count);

 private:
  std::mt19937_64 generator_;
  Timestamp reset_time_ = Timestamp::min();
  int range_divisor_ = 1;
};

}  // namespace vuora
