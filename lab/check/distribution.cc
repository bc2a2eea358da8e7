#include "lab/check/distribution.h"

#include <bit>
#include <boost/sort/pdqsort/pdqsort.hpp>
#include <cmath>

#include "lab/records/rows.h"

namespace vuora {
namespace {

/// `samples` are in ascending order.
void join_equal_samples(std::vector<Distribution::Sample>& samples) {
  std::size_t size = 0;
  for (const Distribution::Sample sample : samples) {
    if (size > 0 && samples[size - 1].value == sample.value) {
      samples[size - 1].count += sample.count;
    } else {
      samples[size++] = sample;
    }
  }
  samples.resize(size);
}

}  // namespace

float round_up_sample(float value) {
  constexpr std::uint32_t kDroppedBits = (1U << 13) - 1;  // Leaves 10 bits of the fraction.
  return std::bit_cast<float>((std::bit_cast<std::uint32_t>(value) + (value > 0 ? kDroppedBits : 0)) & ~kDroppedBits);
}

void Distribution::add_sample(double value, std::uint32_t count) {
  samples_.push_back({static_cast<float>(value), count});
  sample_count_ += count;
}

void Distribution::add_delay(Duration begin, Duration end) {
  const bool is_infinite = end == kNoTime || end == kEndOfTime;
  add_sample(is_infinite ? std::numeric_limits<double>::infinity() : to_milliseconds(end - begin));
}

void Distribution::add_samples(const Distribution& other) {
  samples_.insert(samples_.end(), other.samples_.begin(), other.samples_.end());
  sample_count_ += other.sample_count_;
}

Distribution Distribution::subtract_samples(const Distribution& subset) const {
  Distribution result;
  std::span<const Sample> removed = subset.get_sorted_samples();
  for (Sample sample : get_sorted_samples()) {
    for (; !removed.empty() && removed.front().value <= sample.value; removed = removed.subspan(1)) {
      sample.count -= std::min(sample.count, removed.front().count);
    }
    if (sample.count > 0) result.add_sample(sample.value, sample.count);
  }
  result.sorted_size_ = result.samples_.size();
  return result;
}

std::vector<Distribution::Sample> Distribution::round_up_samples() const {
  std::vector<Sample> samples = get_sorted_samples();
  for (Sample& sample : samples) sample.value = round_up_sample(sample.value);
  join_equal_samples(samples);
  return samples;
}

std::optional<double> Distribution::compute_quantile(double fraction) const {
  // The epsilon keeps a product such as 0.07 * 100 from rounding up to the next rank.
  const double rank = std::ceil((fraction * static_cast<double>(sample_count_)) - 1e-6);
  std::size_t count = 0;
  for (const Sample& sample : get_sorted_samples()) {
    count += sample.count;
    if (static_cast<double>(count) >= rank) return sample.value;
  }
  return std::nullopt;
}

std::optional<double> Distribution::compute_percent_within(double limit) const {
  if (samples_.empty()) return std::nullopt;
  std::size_t count = 0;
  for (const Sample& sample : get_sorted_samples()) {
    if (sample.value > limit) break;
    count += sample.count;
  }
  return 100 * static_cast<double>(count) / static_cast<double>(sample_count_);
}

const std::vector<Distribution::Sample>& Distribution::get_sorted_samples() const {
  if (sorted_size_ == samples_.size()) return samples_;
  boost::sort::pdqsort_branchless(samples_.begin(), samples_.end(),
                                  [](Sample left, Sample right) { return left.value < right.value; });
  join_equal_samples(samples_);
  sorted_size_ = samples_.size();
  return samples_;
}

}  // namespace vuora
