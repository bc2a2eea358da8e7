#pragma once

#include <algorithm>
#include <functional>

#include "core/base/time.h"

namespace vuora {

/// The minimum, or with `std::greater` the maximum, of the samples in the current period and the one before it.
template <typename Value, typename Compare = std::less<>>
class WindowedExtremum {
 public:
  explicit WindowedExtremum(Duration period) : period_(period) {}

  void add_sample(const Value& sample, Timestamp now) {
    if (now < period_end_) {
      current_ = std::min(current_, sample, Compare{});
      return;
    }
    previous_ = now < period_end_ + period_ ? current_ : sample;
    current_ = sample;
    period_end_ = now + period_;
  }

  /// Forgets the earlier samples.
  void reset_value(Value value, Timestamp now) {
    previous_ = current_ = value;
    period_end_ = now + period_;
  }

  /// Returns a default value before the first sample.
  [[nodiscard]] const Value& get_value() const { return std::min(current_, previous_, Compare{}); }

 private:
  Duration period_;
  Timestamp period_end_ = Timestamp::min();
  Value current_{};
  Value previous_{};
};

}  // namespace vuora
