#pragma once

#include "core/session/gateway/segment_counts.h"

namespace vuora {

/// Returns the counts of a TCP socket. Those that the kernel does not report are 0.
[[nodiscard]] SegmentCounts read_tcp_segment_counts(int socket);

}  // namespace vuora
