#pragma once

#include <array>
#include <boost/unordered/unordered_flat_map.hpp>
#include <cstdint>

#include "core/session/gateway/pooled_mean.h"

namespace vuora {

/// Distinguishes the sessions that sample one gateway's health.
using SampleSourceId = std::uint64_t;

/// A PooledMean without the session that adds the most to it. A gateway's fault affects all of its sessions, and so
/// raises this mean. One user's own link cannot.
class TrimmedMean {
 public:
  /// `now` must not decrease.
  void add_sample(SampleSourceId source_id, WeightedFraction sample, Timestamp now);

  /// See PooledMean::compute_mean.
  [[nodiscard]] double compute_mean(double prior_weight, Timestamp now) const;
  /// The same with all sessions.
  [[nodiscard]] double compute_pooled_mean(double prior_weight) const { return total_.compute_mean(prior_weight); }
  /// Returns whether the mean has a sample after `time`, which needs a second session.
  [[nodiscard]] bool has_samples_since(Timestamp time) const { return sample_times_[1].time > time; }
  /// Returns the mean of `source_id` alone.
  [[nodiscard]] double compute_source_mean(SampleSourceId source_id, double prior_weight) const;

 private:
  struct SampleTime {
    SampleSourceId source_id = 0;
    Timestamp time = Timestamp::min();
  };

  PooledMean total_;
  boost::unordered_flat_map<SampleSourceId, PooledMean> sources_;
  SampleSourceId trimmed_id_ = 0;
  PooledMean trimmed_;
  std::array<SampleTime, 2> sample_times_;  // Of the last two different sources, newest first.
  Timestamp cleanup_time_ = Timestamp::min();
};

}  // namespace vuora
