#pragma once

#include <map>

#include "lab/scenario/scenario.h"

namespace vuora {

/// The loss on one side of one gateway as a function of time.
class LossSchedule {
 public:
  /// `action` is `set_uplink` or `set_ingest`. `start_time` is the scenario's time 0.
  LossSchedule(const Scenario& scenario, Action action, GatewayId gateway, Timestamp start_time) {
    for (const Event& event : scenario.events) {
      if (event.action == action && event.gateway == gateway) changes_[start_time + event.time] = event.loss_percent;
    }
  }

  [[nodiscard]] double get_loss_percent(Timestamp time) const {
    const auto next = changes_.upper_bound(time);
    return next == changes_.begin() ? 0 : std::prev(next)->second;
  }

 private:
  std::map<Timestamp, double> changes_;
};

}  // namespace vuora
