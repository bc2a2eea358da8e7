#pragma once

#include <algorithm>
#include <optional>

#include "core/protocol/heartbeat.h"

namespace vuora {

/// Tells whether an end's gateways are late together, or its own host is. The end then does less than at rest, because
/// every dial, probe and move would prolong the overload. See journal/fleet-overload.md.
class OverloadMonitor {
 public:
  /// `seed` spreads the times at which the ends of a fleet leave an overload.
  explicit OverloadMonitor(std::uint64_t seed);

  /// Takes the lateness of the echoes that two gateways share, or else that of the only one.
  void set_common_lateness(Duration lateness, bool is_shared, Timestamp now);
  /// Call in each update of the end, which runs `own_lateness` after it was due.
  void update_state(Duration own_lateness, Timestamp now);

  [[nodiscard]] std::optional<Timestamp> get_start_time() const { return start_time_; }
  /// Returns whether two gateways have lately been late together, if only by a fraction of kOverloadLateness.
  [[nodiscard]] bool is_unsteady(Timestamp now) const { return now < unsteady_end_time_; }
  [[nodiscard]] Duration get_lateness() const { return std::max(common_lateness_, repeated_own_lateness_); }
  [[nodiscard]] Duration get_own_lateness() const { return repeated_own_lateness_; }
  /// Returns how much later every echo is due.
  [[nodiscard]] Duration get_tolerance() const { return compute_tolerance(common_lateness_); }

 private:
  Duration max_exit_delay_;
  Duration common_lateness_{};
  bool is_shared_ = false;
  Timestamp echo_time_;
  Timestamp unsteady_end_time_ = Timestamp::min();
  Duration last_own_lateness_{};
  Duration repeated_own_lateness_{};  // The lower of the last two, so that a lone pause is no overload.
  Timestamp own_late_time_ = Timestamp::min();
  std::optional<Timestamp> start_time_;
  Timestamp end_time_;
};

}  // namespace vuora
