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
  /// The result has no length if the two are disjoint.
  [[nodiscard]] Interval clip_to(Interval other) const {
    return {std::max(begin, other.begin), std::min(end, other.end)};
  }
  [[nodiscard]] Duration compute_overlap(Interval other) const { return clip_to(other).get_length(); }
};

/// Returns the `rows` whose `time` member, by which they are sorted, is in `interval`.
template <typename Row>
[[nodiscard]] std::span<const Row> select_rows(const std::vector<Row>& rows, Interval interval, Duration Row::* time) {
  const auto first = std::ranges::lower_bound(rows, interval.begin, {}, time);
  return {first, std::ranges::lower_bound(first, rows.end(), interval.end, {}, time)};
}

/// The union of some intervals, with both of their ends.
class IntervalSet {
 public:
  IntervalSet() = default;
  explicit IntervalSet(std::vector<Interval> intervals);

  /// Returns disjoint intervals in time order.
  [[nodiscard]] const std::vector<Interval>& get_intervals() const { return intervals_; }

  [[nodiscard]] std::span<const Interval> find_intersecting(Interval range) const {
    const auto first = std::ranges::lower_bound(intervals_, range.begin, {}, &Interval::end);
    return {first, std::ranges::upper_bound(first, intervals_.end(), range.end, {}, &Interval::begin)};
  }

  [[nodiscard]] bool intersects(Interval range) const { return !find_intersecting(range).empty(); }
  [[nodiscard]] bool contains(Duration time) const { return intersects({time, time}); }

  /// Returns the parts of the set that are in `range`.
  [[nodiscard]] std::vector<Interval> clip_to(Interval range) const;
  /// Returns all times that the set does not contain.
  [[nodiscard]] std::vector<Interval> compute_complement() const;

  [[nodiscard]] Duration compute_overlap(Interval range) const {
    Duration overlap{};
    for (const Interval& interval : find_intersecting(range)) overlap += interval.compute_overlap(range);
    return overlap;
  }

 private:
  std::vector<Interval> intervals_;
};

}  // namespace vuora
