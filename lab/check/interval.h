#pragma once

#include <algorithm>
#include <span>
#include <vector>

#include "core/base/time.h"

namespace vuora {

/// Later than any record, and small enough for arithmetic.
inline constexpr Duration kEndOfTime = Duration::max() / 4;

/// Scenario time from `begin` to `end`.
struct Interval {
  Duration begin{};
  Duration end{};

  [[nodiscard]] Duration get_length() const { return std::max(end - begin, Duration{}); }
  [[nodiscard]] bool contains(Duration time) const { return time >= begin && time < end; }
  [[nodiscard]] bool intersects(Interval other) const { return begin <= other.end && other.begin <= end; }
  [[nodiscard]] Duration compute_overlap(Interval other) const {
    return Interval{std::max(begin, other.begin), std::min(end, other.end)}.get_length();
  }
};

/// Returns the `rows` whose `time` member, by which they are sorted, is in `interval`.
template <typename Row>
[[nodiscard]] std::span<const Row> select_rows(const std::vector<Row>& rows, Interval interval, Duration Row::* time) {
  const auto first = std::ranges::lower_bound(rows, interval.begin, {}, time);
  return {first, std::ranges::lower_bound(first, rows.end(), interval.end, {}, time)};
}

/// The union of some intervals.
class IntervalSet {
 public:
  IntervalSet() = default;
  explicit IntervalSet(std::vector<Interval> intervals) {
    std::ranges::sort(intervals, {}, &Interval::begin);
    for (const Interval& interval : intervals) {
      if (intervals_.empty() || interval.begin > intervals_.back().end) intervals_.push_back(interval);
      intervals_.back().end = std::max(intervals_.back().end, interval.end);
    }
  }

  /// Returns disjoint intervals in time order.
  [[nodiscard]] const std::vector<Interval>& get_intervals() const { return intervals_; }

  [[nodiscard]] std::span<const Interval> find_intersecting(Interval range) const {
    const auto first = std::ranges::lower_bound(intervals_, range.begin, {}, &Interval::end);
    return {first, std::ranges::upper_bound(first, intervals_.end(), range.end, {}, &Interval::begin)};
  }

  [[nodiscard]] bool contains(Duration time) const { return !find_intersecting({time, time}).empty(); }

  [[nodiscard]] Duration compute_overlap(Interval range) const {
    Duration overlap{};
    for (const Interval& interval : find_intersecting(range)) overlap += interval.compute_overlap(range);
    return overlap;
  }

 private:
  std::vector<Interval> intervals_;
};

}  // namespace vuora
