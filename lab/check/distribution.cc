#include "lab/check/distribution.h"

#include <boost/sort/pdqsort/pdqsort.hpp>
#include <cmath>

#include "lab/check/interval.h"
#include "lab/records/rows.h"

namespace vuora {

void Distribution::add_sample(double value) { samples_.push_back(static_cast<float>(value)); }

void Distribution::add_delay(Duration begin, Duration end) {
  const bool is_infinite = end == kNoTime || end == kEndOfTime;
  add_sample(is_infinite ? std::numeric_limits<double>::infinity() : to_milliseconds(end - begin));
}

void Distribution::add_samples(const Distribution& other) {
  samples_.insert(samples_.end(), other.samples_.begin(), other.samples_.end());
}

Distribution Distribution::subtract_samples(const Distribution& subset) const {
  Distribution result;
  std::ranges::set_difference(get_sorted_samples(), subset.get_sorted_samples(), std::back_inserter(result.samples_));
  result.sorted_count_ = result.samples_.size();
  return result;
}

std::optional<double> Distribution::compute_quantile(double fraction) const {
  if (samples_.empty()) return std::nullopt;
  // The epsilon keeps a product such as 0.07 * 100 from rounding up to the next rank.
  const double rank = std::ceil((fraction * static_cast<double>(samples_.size())) - 1e-6);
  return get_sorted_samples()[static_cast<std::size_t>(std::max(rank, 1.0)) - 1];
}

std::optional<double> Distribution::compute_percent_within(double limit) const {
  if (samples_.empty()) return std::nullopt;
  const std::vector<float>& samples = get_sorted_samples();
  const auto count = std::ranges::upper_bound(samples, limit) - samples.begin();
  return 100 * static_cast<double>(count) / static_cast<double>(samples.size());
}

const std::vector<float>& Distribution::get_sorted_samples() const {
  if (sorted_count_ != samples_.size()) boost::sort::pdqsort(samples_.begin(), samples_.end());
  sorted_count_ = samples_.size();
  return samples_;
}

}  // namespace vuora
