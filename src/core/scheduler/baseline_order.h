#pragma once

#include <vector>

#include "core/scheduler/flow_state.h"
#include "core/scheduler/scheduler_config.h"
#include "core/scheduler/virtual_time.h"

namespace vuora {

/// Orders flows for the baselines `fifo` and `drr`; see SchedulerKind.
class BaselineOrder {
 public:
  /// Returns the queue key of a ready flow. `service` is its cumulative service, and `quantum` that of one DRR round.
  [[nodiscard]] double compute_key(SchedulerKind kind, FlowId flow_id, const FlowState& state, bool was_idle,
                                   VirtualTime service, WireBytes quantum) {
    if (kind == SchedulerKind::fifo) return to_seconds(state.enqueue_time.time_since_epoch());
    if (flow_id >= rounds_.size()) rounds_.resize(flow_id + 1);
    Round& round = rounds_[flow_id];
    const auto round_size = static_cast<VirtualTime>(quantum.count);
    if (was_idle) {
      round = {.end_service = service + round_size};
    } else if (service >= round.end_service) {
      round = {.end_service = round.end_service + round_size, .key = ++last_key_};
    }
    return round.key;
  }

 private:
  struct Round {
    VirtualTime end_service = 0;
    double key = 0;
  };

  std::vector<Round> rounds_;  // By FlowId.
  double last_key_ = 0;
};

}  // namespace vuora
