#pragma once

#include "core/base/units.h"
#include "core/scheduler/virtual_time.h"

namespace vuora {

/// Limits of a flow's lead, which is its service minus that of the mean backlogged flow.
struct LeadRange {
  VirtualTime min = -kNoTag;
  VirtualTime max = kNoTag;
};

/// Records a backlogged flow's lead over the last second. The error of a one-second share is the change of the lead
/// across that second, so the record gives the leads that keep every such window within its tolerance.
class ShareWindow {
 public:
  static constexpr Duration kStep = 5ms;

  [[nodiscard]] static Timestamp get_next_step_time(Timestamp now) {
    return Timestamp{(now.time_since_epoch() / kStep + 1) * kStep};
  }

  /// The flow had `lead` for a short time before `now` too. Windows that start earlier set no limit.
  /// `is_onset` is whether the backlog may be among the first of an overload.
  ShareWindow(VirtualTime lead, Timestamp now, bool is_onset);

  void record_lead(VirtualTime lead, Timestamp now);
  /// Returns the leads that the flow may have `delay` after the last record. `share` is per unit of weight.
  [[nodiscard]] LeadRange compute_range(WireRate share, Duration delay = {}) const;

 private:
  static constexpr std::int64_t kStepCount = 1s / kStep;

  [[nodiscard]] VirtualTime get_lead(std::int64_t step) const {
    return leads_[static_cast<std::size_t>(std::min(step, step_)) % leads_.size()];
  }

  std::int64_t first_step_;
  std::int64_t first_deficit_step_;
  std::int64_t step_;
  std::array<VirtualTime, kStepCount + 1> leads_{};
};

}  // namespace vuora
