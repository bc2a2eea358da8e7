#pragma once

#include <array>
#include <mutex>

#include "core/protocol/messages.h"

namespace vuora {

/// The lowest fair share at which a desktop is usable.
inline constexpr WireRate kCongestedShare = WireRate::from_mbps(4);

struct UplinkLoad {
  WireRate pacing_rate;
  WireRate offered_rate;
  WireRate share_per_weight;
  std::size_t light_flow_count = 0;  // See FlowCounts for both.
  std::uint64_t heavy_weight = 0;
  std::uint32_t min_weight = 1;
  std::size_t arriving_session_count = 0;  // They hold a slot, and have no flow yet.
};

/// One gateway's part in balancing the fleet. A gateway asks the sessions that its uplink limits to leave, and each
/// destination decides for itself whether it has room, so no gateway needs another's load. Thread-safe.
class LoadBalancer {
 public:
  /// Returns the lowest share per weight of the last few seconds.
  WireRate record_load(const UplinkLoad& load, Timestamp now);
  /// Returns whether the session of `request` would be clearly better off here, and if so counts its rate as offered.
  [[nodiscard]] bool admit_move(const MoveRequest& request, std::uint32_t weight, const UplinkLoad& load,
                                Timestamp now);
  /// Returns whether one session may search the fleet, which costs every gateway that it dials two handshakes.
  [[nodiscard]] bool acquire_search(Timestamp now);

 private:
  /// The extremes of one period, which keep a lull in a busy gateway's load from looking like room.
  struct Period {
    WireRate max_offered_rate;
    std::optional<WireRate> min_share_per_weight;
    WireRate admitted_rate;
  };

  /// Returns the current and the previous period, merged.
  Period update_periods(const UplinkLoad& load, Timestamp now);

  std::mutex mutex_;
  std::array<Period, 2> periods_;  // The current one first.
  Timestamp period_end_time_ = Timestamp::min();
  Timestamp search_time_ = Timestamp::min();
};

}  // namespace vuora
