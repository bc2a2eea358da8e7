#pragma once

#include <algorithm>
#include <array>

#include "core/base/prefetch.h"
#include "core/protocol/frame.h"

namespace vuora {

/// Tracks which of a flow's recent frames the client can still decode.
class ReferenceTracker {
 public:
  explicit ReferenceTracker(FrameIndex first_index) : end_index_(first_index) { distances_.fill(kUndecodable); }

  /// Makes every frame before the first index decodable, however old it is, until it is invalidated.
  void inherit_frames() {
    distances_.fill(0);
    inherited_end_index_ = end_index_;
  }

  /// Returns one past the newest index added.
  [[nodiscard]] FrameIndex get_end_index() const { return end_index_; }

  [[nodiscard]] bool is_decodable(FrameIndex index) const {
    return index < end_index_ && end_index_ - index <= kMaxReferenceDistance && get_distance(index) != kUndecodable;
  }

  /// Adds a frame whose index is at least get_end_index. Skipped indexes are undecodable.
  /// `has_old_reference` is whether the caller knows the reference to be decodable, however old it is.
  void add_frame(const FrameDescriptor& frame, bool has_old_reference = false) {
    const FrameIndex reference_index = frame.get_reference_index();
    const bool has_reference =
        frame.is_keyframe() || has_old_reference || is_decodable(reference_index) ||
        (reference_index < inherited_end_index_ && end_index_ - reference_index > kMaxReferenceDistance);
    // After a long run of skipped indexes the reference leaves the window, and can no longer be invalidated.
    const std::uint16_t distance = frame.reference_distance < kMaxReferenceDistance ? frame.reference_distance : 0;
    const FrameIndex skipped_count = std::min(frame.index - end_index_, kMaxReferenceDistance);
    for (FrameIndex offset = 1; offset <= skipped_count; ++offset) set_distance(frame.index - offset, kUndecodable);
    set_distance(frame.index, has_reference ? distance : kUndecodable);
    end_index_ = frame.index + 1;
  }

  /// Marks frame `index` and all that depend on it as undecodable, and calls `handle_dependent` with each dependent.
  template <typename Handler>
  void invalidate_frame(FrameIndex index, Handler handle_dependent) {
    if (!is_decodable(index)) return;
    set_distance(index, kUndecodable);
    for (FrameIndex later_index = index + 1; later_index < end_index_; ++later_index) {
      const std::uint16_t distance = get_distance(later_index);
      if (distance == kUndecodable || later_index - distance < index || is_decodable(later_index - distance)) continue;
      set_distance(later_index, kUndecodable);
      handle_dependent(later_index);
    }
  }

  void list_hot_memory(PrefetchList& list) const {
    constexpr std::size_t kUpcomingFrameCount = 32;
    list.add_range(&distances_[end_index_ % distances_.size()], kUpcomingFrameCount * sizeof(distances_[0]));
  }

 private:
  static constexpr std::uint16_t kUndecodable = 0xffff;
  static_assert(kMaxReferenceDistance < kUndecodable);

  [[nodiscard]] std::uint16_t get_distance(FrameIndex index) const { return distances_[index % distances_.size()]; }
  void set_distance(FrameIndex index, std::uint16_t distance) { distances_[index % distances_.size()] = distance; }

  FrameIndex end_index_;
  std::array<std::uint16_t, kMaxReferenceDistance> distances_{};
  FrameIndex inherited_end_index_ = 0;
};

}  // namespace vuora
