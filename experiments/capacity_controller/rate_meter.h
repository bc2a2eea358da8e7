#pragma once

#include "congestion_controller.h"

namespace vuora::capacity_controller {

/// An exponentially weighted average of the delivery rate.
class RateMeter {
 public:
  explicit RateMeter(Duration time_constant) : time_constant_(time_constant) {}

  void add_samples(std::span<const DeliverySample> samples, Timestamp now) {
    WireBytes size = rate_ * time_constant_;
    for (const DeliverySample& sample : samples) size += sample.size;
    rate_ = size / (time_constant_ + now - std::min(update_time_, now));
    update_time_ = now;
  }

  [[nodiscard]] WireRate get_rate() const { return rate_; }

 private:
  Duration time_constant_;
  Timestamp update_time_ = kNever;
  WireRate rate_;
};

}  // namespace vuora::capacity_controller
