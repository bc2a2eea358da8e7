#include "core/session/gateway/trimmed_mean.h"

namespace vuora {
namespace {

constexpr Duration kSourceCleanupInterval = 1s;
/// A source whose samples have decayed to this weight is forgotten.
constexpr double kMinSourceWeight = 0.01;

}  // namespace

void TrimmedMean::add_sample(SampleSourceId source_id, WeightedFraction sample, Timestamp now) {
  total_.add_sample(sample, now);
  if (sample.weight <= 0) return;
  if (now >= cleanup_time_) {
    cleanup_time_ = now + kSourceCleanupInterval;
    erase_if(sources_, [now](const auto& entry) { return entry.second.compute_total(now).weight < kMinSourceWeight; });
  }
  PooledMean& source = sources_[source_id];
  source.add_sample(sample, now);
  if (source_id == trimmed_id_ || source.compute_total(now).sum >= trimmed_.compute_total(now).sum) {
    trimmed_id_ = source_id;
    trimmed_ = source;
  }
  if (sample_times_[0].source_id != source_id) sample_times_[1] = sample_times_[0];
  sample_times_[0] = {source_id, now};
}

double TrimmedMean::compute_mean(double prior_weight, Timestamp now) const {
  const WeightedFraction total = total_.compute_total(now);
  const WeightedFraction trimmed = trimmed_.compute_total(now);
  return (total.sum - trimmed.sum) / (total.weight - trimmed.weight + prior_weight);
}

double TrimmedMean::compute_source_mean(SampleSourceId source_id, double prior_weight) const {
  const auto entry = sources_.find(source_id);
  return entry != sources_.end() ? entry->second.compute_mean(prior_weight) : 0;
}

}  // namespace vuora
