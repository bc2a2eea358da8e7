#include "collapse_detector.h"

#include <algorithm>

namespace vuora::capacity_controller {
namespace {

/// Together they span a measurement under several milliseconds of jitter.
constexpr Duration kMinArrivalInterval = 2ms;
constexpr std::size_t kMaxStoredArrivalCount = 24;
constexpr int kGapErrorWindowCount = 64;
/// An error counts up to three times the mean plus this, so that a collapse hardly raises the mean.
constexpr Duration kGapErrorStep = 100us;
/// A collapse lasts this long, plus a multiple of the gap error, and stretches the datagrams by this factor.
constexpr Duration kMinCollapseDuration = 12ms;
constexpr int kCollapseGapErrorMultiple = 12;
constexpr double kMinCollapseStretch = 1.4;
/// The datagrams of a burst leave together, so any link may stretch them by this much.
constexpr Duration kBurstStretch = 3ms;

}  // namespace

void CollapseDetector::add_samples(std::span<const DeliverySample> samples, WireRate capacity) {
  for (const DeliverySample& sample : samples) {
    Arrival arrival{sample.send_time, sample.arrival_time, sample.size};
    const std::size_t count = arrivals_.size();
    if (count > 0) {
      arrival.total_size += arrivals_.back().total_size;
      const Duration error = std::chrono::abs(arrival.time - arrivals_.back().time - sample.size / capacity);
      gap_error_ += (std::min(error, 3 * gap_error_ + kGapErrorStep) - gap_error_) / kGapErrorWindowCount;
    }
    if (count >= 2 && arrivals_.back().time < arrivals_[count - 2].time + kMinArrivalInterval) {
      arrivals_.pop_back();
    } else if (count == kMaxStoredArrivalCount) {
      arrivals_.erase(arrivals_.begin());
    }
    arrivals_.push_back(arrival);
  }
}

WireRate CollapseDetector::compute_upper_bound() const {
  const Duration min_duration = kMinCollapseDuration + kCollapseGapErrorMultiple * gap_error_;
  Duration longest_gap{};
  for (std::size_t count = 2; count <= arrivals_.size(); ++count) {
    const std::span<const Arrival> interval = std::span(arrivals_).last(count);
    const Duration duration = interval.back().time - interval.front().time;
    // One gap may be a Wi-Fi scan, a late host or another flow's burst.
    longest_gap = std::max(longest_gap, interval[1].time - interval[0].time);
    const Duration busy_duration = duration - longest_gap;
    const Duration send_duration = interval.back().send_time - interval.front().send_time + kBurstStretch;
    if (busy_duration >= std::max(min_duration, 2 * longest_gap) &&
        to_seconds(busy_duration) > to_seconds(send_duration) * kMinCollapseStretch) {
      return (interval.back().total_size - interval.front().total_size) / duration;
    }
  }
  return kMaxCapacity;
}

}  // namespace vuora::capacity_controller
