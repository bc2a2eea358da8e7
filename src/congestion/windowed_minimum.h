#pragma once

#include <algorithm>

#include "base/time.h"

namespace vuora {

/// The minimum of the samples in the current period and the one before it.
template <typename Value>
class WindowedMinimum {
 public:
  explicit WindowedMinimum(Duration period) : period_(period) {}

  void add_sample(const Value& sample, Timestamp now) {
    if (now < period_end_) {
      current_ = std::min(current_, sample);
      return;
    }
    previous_ = now < period_end_ + period_ ? current_ : sample;
    current_ = sample;
    period_end_ = now + period_;
  }

  /// Returns a default value before the first sample.
  [[nodiscard]] const Value& get_minimum() const { return std::min(current_, previous_); }

 private:
  Duration period_;
  Timestamp period_end_ = Timestamp::min();
  Value current_{};
  Value previous_{};
};

}  // namespace vuora
