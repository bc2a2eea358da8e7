#pragma once

#include <optional>
#include <vector>

#include "core/base/time.h"

namespace vuora {

/// Exact quantiles of samples, which may be infinite. Not thread-safe, because a query sorts the samples.
class Distribution {
 public:
  void add_sample(double value);
  /// Adds the milliseconds from `begin` to `end`, which are infinite if `end` is kNoTime or kEndOfTime.
  void add_delay(Duration begin, Duration end);
  void add_samples(const Distribution& other);
  /// Returns the samples that remain without those of `subset`.
  [[nodiscard]] Distribution subtract_samples(const Distribution& subset) const;

  [[nodiscard]] std::size_t get_sample_count() const { return samples_.size(); }
  /// Returns the nearest-rank quantile: the minimum for a `fraction` of 0, and the maximum for 1.
  [[nodiscard]] std::optional<double> compute_quantile(double fraction) const;
  [[nodiscard]] std::optional<double> compute_percent_within(double limit) const;

 private:
  const std::vector<float>& get_sorted_samples() const;

  mutable std::vector<float> samples_;
  mutable std::size_t sorted_count_ = 0;
};

}  // namespace vuora
