#include "lab/check/interval.h"

namespace vuora {

IntervalSet::IntervalSet(std::vector<Interval> intervals) {
  std::ranges::sort(intervals, {}, &Interval::begin);
  for (const Interval& interval : intervals) {
    if (intervals_.empty() || interval.begin > intervals_.back().end) intervals_.push_back(interval);
    intervals_.back().end = std::max(intervals_.back().end, interval.end);
  }
}

std::vector<Interval> IntervalSet::clip_to(Interval range) const {
  std::vector<Interval> parts;
  for (const Interval& interval : find_intersecting(range)) parts.push_back(interval.clip_to(range));
  return parts;
}

std::vector<Interval> IntervalSet::compute_complement() const {
  std::vector<Interval> gaps{{-kEndOfTime, kEndOfTime}};
  for (const Interval& interval : intervals_) {
    gaps.back().end = interval.begin - 1ns;
    gaps.push_back({interval.end + 1ns, kEndOfTime});
  }
  std::erase_if(gaps, [](Interval gap) { return gap.end < gap.begin; });
  return gaps;
}

}  // namespace vuora
