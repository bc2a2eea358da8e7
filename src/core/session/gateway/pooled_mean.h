#pragma once

#include <algorithm>
#include <cmath>

#include "core/base/time.h"

namespace vuora {

/// A sum of weighted fractions.
struct WeightedFraction {
  double sum = 0;
  double weight = 0;
};

/// The moving mean of a fraction that all of a gateway's sessions sample.
class PooledMean {
 public:
  /// A negative `sample.sum` corrects an earlier sample. `now` must not decrease.
  void add_sample(WeightedFraction sample, Timestamp now) {
    total_ = compute_total(now);
    const double scale = kMaxSampleWeight / std::max(sample.weight, kMaxSampleWeight);
    total_.sum += std::clamp(sample.sum, -sample.weight, sample.weight) * scale;
    total_.weight += sample.weight * scale;
    time_ = now;
  }

  /// Returns the mean, with a further `prior_weight` of samples that are 0. `prior_weight` must be positive.
  [[nodiscard]] double compute_mean(double prior_weight) const { return total_.sum / (total_.weight + prior_weight); }

  /// Returns the sum of the samples, as it has decayed until `now`.
  [[nodiscard]] WeightedFraction compute_total(Timestamp now) const {
    const double decay = total_.weight > 0 ? std::exp(-to_seconds(now - time_) / to_seconds(kTimeConstant)) : 0;
    return {total_.sum * decay, total_.weight * decay};
  }

 private:
  static constexpr Duration kTimeConstant = 500ms;
  /// Bounds one sample, so that a heavy session counts no more than any other one at 60 fps.
  static constexpr double kMaxSampleWeight = 20;

  WeightedFraction total_;
  Timestamp time_;
};

}  // namespace vuora
