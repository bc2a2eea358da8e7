#include "core/session/endpoint/common/loss_map.h"

#include <algorithm>
#include <limits>

namespace vuora {

void LossMap::add_range(FrameIndex first_index, FrameIndex end_index, LossReason reason,
                        std::optional<MonitorId> monitor_id) {
  while (first_index < end_index) {
    const auto next = ranges_.upper_bound(first_index);
    const bool has_next = next != ranges_.end();
    const FrameIndex gap_end_index = has_next ? std::min(end_index, next->second.first_index) : end_index;
    if (first_index < gap_end_index) insert_disjoint_range({first_index, reason, monitor_id}, gap_end_index);
    first_index = has_next ? next->first : end_index;
  }
  while (ranges_.size() > kMaxRangeCount) {
    const FrameIndex oldest_index = ranges_.begin()->second.first_index;
    ranges_.erase(ranges_.begin())->second = {oldest_index, LossReason::unknown};
  }
}

void LossMap::insert_disjoint_range(Range range, FrameIndex end_index) {
  const auto previous = ranges_.find(range.first_index);
  if (previous != ranges_.end() && previous->second.reason == range.reason &&
      previous->second.monitor_id == range.monitor_id) {
    range.first_index = previous->second.first_index;
    ranges_.erase(previous);
  }
  ranges_[end_index] = range;
}

void LossMap::erase_before(FrameIndex index) {
  const auto oldest = ranges_.erase(ranges_.begin(), ranges_.upper_bound(index));
  if (oldest != ranges_.end()) oldest->second.first_index = std::max(oldest->second.first_index, index);
}

const LossMap::Range* LossMap::find_range(FrameIndex index) const {
  const auto range = ranges_.upper_bound(index);
  return range != ranges_.end() && range->second.first_index <= index ? &range->second : nullptr;
}

std::optional<LossReason> LossMap::find_reason(FrameIndex index) const {
  const Range* range = find_range(index);
  return range != nullptr ? std::optional(range->reason) : std::nullopt;
}

std::optional<MonitorId> LossMap::find_monitor_id(FrameIndex index) const {
  const Range* range = find_range(index);
  return range != nullptr ? range->monitor_id : std::nullopt;
}

std::vector<LossNotice> LossMap::list_notices() const {
  // A notice holds over two years of frames at 60 fps. A longer range keeps its newest part.
  constexpr FrameIndex kMaxFrameCount = std::numeric_limits<std::uint32_t>::max();
  std::vector<LossNotice> notices;
  for (const auto& [end_index, range] : ranges_) {
    const FrameIndex frame_count = std::min(end_index - range.first_index, kMaxFrameCount);
    notices.push_back(
        {end_index - frame_count, static_cast<std::uint32_t>(frame_count), range.reason, range.monitor_id});
  }
  return notices;
}

}  // namespace vuora
