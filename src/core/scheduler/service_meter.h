#pragma once

#include <utility>

#include "core/base/units.h"

namespace vuora {

/// Measures the rate at which a flow's current backlog has lately been served. While few flows are backlogged, that is
/// several times the share; see journal/storm-start.md.
class ServiceMeter {
 public:
  /// `sent` is cumulative. Call it after each turn, and when a backlog begins.
  void record_service(WireBytes sent, bool is_backlogged, Timestamp now) {
    if (!is_backlogged) {
      time_ = kNever;
      return;
    }
    if (time_ == kNever) {
      sent_ = sent;
      time_ = now;
      bytes_ = seconds_ = 0;
    }
    const Duration interval = now - std::exchange(time_, now);
    const double decay = std::max(1 - (to_seconds(interval) / to_seconds(kWindow)), 0.0);
    bytes_ = (bytes_ * decay) + static_cast<double>((sent - std::exchange(sent_, sent)).count);
    seconds_ = (seconds_ * decay) + to_seconds(interval);
  }

  /// Returns 0 without a backlog. It starts low, so that a first turn does not count as a high rate.
  [[nodiscard]] WireRate get_rate() const {
    return {time_ == kNever ? 0 : bytes_ / (seconds_ + to_seconds(kTurnDuration))};
  }

 private:
  static constexpr Duration kWindow = 60ms;
  static constexpr Duration kTurnDuration = 13ms;

  WireBytes sent_;
  Timestamp time_ = kNever;
  double bytes_ = 0;  // Both decay with kWindow.
  double seconds_ = 0;
};

}  // namespace vuora
