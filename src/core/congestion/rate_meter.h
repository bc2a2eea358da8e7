#pragma once

#include <algorithm>

#include "core/base/units.h"

namespace vuora {

/// An exponentially weighted average of a byte rate.
class RateMeter {
 public:
  explicit RateMeter(Duration time_constant) : time_constant_(time_constant) {}

  void add_bytes(WireBytes size, Timestamp now) {
    const Duration interval = now - std::min(update_time_, now);
    update_time_ = now;
    rate_ = (rate_ * time_constant_ + size) / (time_constant_ + interval);
  }

  /// Returns the rate as of the last call of add_bytes.
  [[nodiscard]] WireRate get_rate() const { return rate_; }

 private:
  Duration time_constant_;
  Timestamp update_time_ = kNever;
  WireRate rate_;
};

}  // namespace vuora
