#pragma once

#include <utility>

#include "core/scheduler/reference_tracker.h"

namespace vuora {

/// Remembers each monitor's newest frame after the other monitors' frames have pushed it out of a ReferenceTracker.
class MonitorChains {
 public:
  /// All frames so far are the first monitor's.
  explicit MonitorChains(const ReferenceTracker& references) : references_(references) {
    if (references.get_end_index() > 0) heads_[0].index = references.get_end_index() - 1;
  }

  /// Makes the monitor's chain continue from a frame that another gateway has sent.
  void inherit_head(MonitorId monitor_id, FrameIndex index) { heads_[monitor_id] = {index, true}; }

  /// Call before the tracker adds `frame`. Returns whether the frame is predicted from a decodable newest frame.
  [[nodiscard]] bool add_frame(const FrameDescriptor& frame) {
    for (Head& head : heads_) head.was_decodable = is_decodable(head);
    Head& head = heads_[frame.monitor_id];
    return std::exchange(head.index, frame.index) == frame.get_reference_index() && head.was_decodable;
  }

  /// Returns false for a monitor without a frame.
  [[nodiscard]] bool is_decodable(MonitorId monitor_id) const { return is_decodable(heads_[monitor_id]); }

 private:
  struct Head {
    std::optional<FrameIndex> index;
    bool was_decodable = false;  // When it was last in the tracker's window.
  };

  [[nodiscard]] bool is_decodable(const Head& head) const {
    if (!head.index) return false;
    const bool is_tracked = references_.get_end_index() - *head.index <= kMaxReferenceDistance;
    return is_tracked ? references_.is_decodable(*head.index) : head.was_decodable;
  }

  const ReferenceTracker& references_;
  std::array<Head, kMaxMonitorCount> heads_;
};

}  // namespace vuora
