#pragma once

#include <algorithm>
#include <array>
#include <utility>
#include <vector>

#include "core/base/time.h"

namespace vuora {

/// One timer for each small integer id. Unlike a heap, it changes a timer within a few cache lines; see
/// journal/per-message-cost.md.
class TimerTable {
 public:
  /// A `time` of kNever cancels the timer.
  void set_time(std::size_t id, Timestamp time) {
    const std::size_t block_index = id / kBlockSize;
    while (block_index >= blocks_.size()) {
      blocks_.emplace_back().times.fill(kNever);
      block_times_.push_back(kNever);
    }
    auto& times = blocks_[block_index].times;
    const Timestamp previous_time = std::exchange(times[id % kBlockSize], time);
    Timestamp& block_time = block_times_[block_index];
    block_time = previous_time == block_time && time > block_time ? find_minimum(times) : std::min(block_time, time);
  }

  [[nodiscard]] Timestamp find_earliest_time() const { return find_minimum(block_times_); }

  /// Calls `handle_id` for each timer that is not after `now`, in order of id. The timers stay set.
  void visit_expired_timers(Timestamp now, auto handle_id) const {
    for (std::size_t block_index = 0; block_index < blocks_.size(); ++block_index) {
      if (block_times_[block_index] > now) continue;
      for (std::size_t offset = 0; offset < kBlockSize; ++offset) {
        if (blocks_[block_index].times[offset] <= now) handle_id((block_index * kBlockSize) + offset);
      }
    }
  }

 private:
  static constexpr std::size_t kBlockSize = 16;

  struct alignas(64) Block {
    std::array<Timestamp, kBlockSize> times;
  };

  static Timestamp find_minimum(const auto& times) {
    Timestamp minimum = kNever;
    for (const Timestamp time : times) minimum = std::min(minimum, time);
    return minimum;
  }

  std::vector<Block> blocks_;
  std::vector<Timestamp> block_times_;  // The earliest of each block.
};

}  // namespace vuora
