#pragma once

#include <cstdint>

namespace vuora {

/// The kernel's counts of one TCP connection's data segments, which wrap.
struct SegmentCounts {
  std::uint32_t sent_count = 0;
  std::uint32_t lost_count = 0;  // The retransmissions that the peer has not reported as duplicates.
  std::uint32_t received_count = 0;
  std::uint32_t out_of_order_count = 0;
};

}  // namespace vuora
