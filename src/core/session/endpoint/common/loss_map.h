#pragma once

#include <map>

#include "core/protocol/messages.h"

namespace vuora {

/// Maps ranges of frame indexes to loss reasons. The first reason given for an index holds.
class LossMap {
 public:
  /// Beyond this many ranges, the two oldest merge into one whose reason is `unknown`.
  static constexpr std::size_t kMaxRangeCount = 1'000;

  /// Gives `reason` to the indexes in [first_index, end_index) that have none.
  void add_range(FrameIndex first_index, FrameIndex end_index, LossReason reason,
                 std::optional<MonitorId> monitor_id = {});
  void add_notice(const LossNotice& notice) {
    add_range(notice.first_index, notice.get_end_index(), notice.reason, notice.monitor_id);
  }
  void erase_before(FrameIndex index);

  [[nodiscard]] bool is_empty() const { return ranges_.empty(); }
  [[nodiscard]] std::optional<LossReason> find_reason(FrameIndex index) const;
  [[nodiscard]] std::optional<MonitorId> find_monitor_id(FrameIndex index) const;
  /// Returns every range, in index order.
  [[nodiscard]] std::vector<LossNotice> list_notices() const;

 private:
  struct Range {
    FrameIndex first_index = 0;
    LossReason reason = LossReason::unknown;
    std::optional<MonitorId> monitor_id;
  };

  [[nodiscard]] const Range* find_range(FrameIndex index) const;
  void insert_disjoint_range(Range range, FrameIndex end_index);

  std::map<FrameIndex, Range> ranges_;  // By end index.
};

}  // namespace vuora
