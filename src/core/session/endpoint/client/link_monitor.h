#pragma once

#include <utility>

#include "core/protocol/messages.h"
#include "core/session/endpoint/common/endpoint_observer.h"

namespace vuora {

/// Derives a client's current round trip, loss and bottleneck from the echoes of one primary.
class LinkMonitor {
 public:
  /// `counts` are the connection's downstream datagrams.
  void record_echo(const ClientEcho& echo, DeliveryCounts counts, Timestamp arrival_time) {
    const Duration round_trip = std::max(arrival_time - echo.echoed_client_time - echo.hold_time, Duration{});
    statistics_.round_trip = has_echo_ ? (statistics_.round_trip + round_trip) / 2 : round_trip;
    statistics_.bottleneck = echo.condition.bottleneck;
    if (!std::exchange(has_echo_, true)) period_start_counts_ = counts;
    if (arrival_time >= period_end_time_) {
      window_start_counts_ = std::exchange(period_start_counts_, counts);
      period_end_time_ = arrival_time + kLossPeriod;
    }
    const DeliveryCounts window = counts - window_start_counts_;
    statistics_.loss_fraction = std::max(window.count_losses(), 0) / std::max<double>(window.sent_count, 1);
  }

  [[nodiscard]] const LinkStatistics& get_statistics() const { return statistics_; }

 private:
  /// The loss is that of the last one to two periods.
  static constexpr Duration kLossPeriod = 2500ms;

  LinkStatistics statistics_;
  bool has_echo_ = false;
  DeliveryCounts window_start_counts_;
  DeliveryCounts period_start_counts_;
  Timestamp period_end_time_ = Timestamp::min();
};

}  // namespace vuora
