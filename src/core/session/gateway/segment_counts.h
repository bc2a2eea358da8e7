#pragma once

#include <cstdint>

namespace vuora {

/// The counts of one desktop connection's TCP data segments and datagrams, which wrap.
struct SegmentCounts {
  std::uint32_t sent_count = 0;
  std::uint32_t lost_count = 0;  // The retransmissions that the peer has not reported as duplicates.
  std::uint32_t received_count = 0;
  std::uint32_t out_of_order_count = 0;
  std::uint32_t missing_count = 0;  // The datagrams in `received_count` that have not arrived.
};

}  // namespace vuora
