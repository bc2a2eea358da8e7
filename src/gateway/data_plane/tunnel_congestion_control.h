#pragma once

#include <string_view>

#include "core/base/units.h"

namespace vuora {

/// Selects the kernel's congestion control for a stream that tunnels datagrams.
///
/// CUBIC adds no pacing delay, but takes random loss for congestion: at 1% and a round trip of 50 ms, it carries about
/// 2 Mbps. So a tunnel changes to BBR after retransmissions. BBR would limit it to four segments for 200 ms whenever
/// its minimum round trip is 10 s old, so it is restarted before that. The path's RateController still limits the rate.
class TunnelCongestionControl {
 public:
  /// The default exceeds the tail loss probes that a host's stall causes on a path that loses nothing.
  explicit TunnelCongestionControl(std::uint32_t min_retransmission_count = 3, std::string_view algorithm = "bbr")
      : min_retransmission_count_(min_retransmission_count), algorithm_(algorithm) {}

  /// Call before each write of datagrams. If the kernel refuses BBR, the process logs one warning.
  void update_algorithm(int socket, Timestamp now);

 private:
  std::uint32_t min_retransmission_count_;
  std::string_view algorithm_;
  Timestamp update_time_ = Timestamp::min();
};

}  // namespace vuora
