#pragma once

#include <optional>
#include <vector>

#include "lab/check/interval.h"

namespace vuora {

/// Exact quantiles of samples, which may be infinite. Not thread-safe, because a query sorts the samples.
class Distribution {
 public:
  struct Sample {
    float value = 0;
    std::uint32_t count = 0;
  };

  void add_sample(double value, std::uint32_t count = 1);
  /// Adds the milliseconds from `begin` to `end`, which are infinite if `end` is kNoTime or kEndOfTime.
  void add_delay(Duration begin, Duration end);
  void add_samples(const Distribution& other);
  /// Returns the samples that remain without those of `subset`.
  [[nodiscard]] Distribution subtract_samples(const Distribution& subset) const;
  /// Returns the distinct values, each rounded up by under 0.1%. A million delays then take a few thousand entries.
  [[nodiscard]] std::vector<Sample> round_up_samples() const;

  [[nodiscard]] std::size_t get_sample_count() const { return sample_count_; }
  /// Returns the nearest-rank quantile: the minimum for a `fraction` of 0, and the maximum for 1.
  [[nodiscard]] std::optional<double> compute_quantile(double fraction) const;
  [[nodiscard]] std::optional<double> compute_percent_within(double limit) const;

 private:
  /// Returns one entry for each value, in ascending order.
  const std::vector<Sample>& get_sorted_samples() const;

  mutable std::vector<Sample> samples_;
  mutable std::size_t sorted_size_ = 0;
  std::size_t sample_count_ = 0;
};

/// Rounds as Distribution::round_up_samples does.
[[nodiscard]] float round_up_sample(float value);

}  // namespace vuora
