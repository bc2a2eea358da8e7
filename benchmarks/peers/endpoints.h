#pragma once

// Each function plays one role of one shard's sessions.

#include "measured_session.h"
#include "options.h"

namespace vuora {

/// Blocks until every thread has called it, which is the scenario's time 0. Returns when the threads must stop.
using StartBarrier = std::function<Timestamp()>;

void run_peer_endpoints(const PeerOptions& options, std::size_t shard_index, Role role, MeasuredSessions& sessions,
                        const StartBarrier& wait_for_start);
void run_product_endpoints(const PeerOptions& options, std::size_t shard_index, Role role, MeasuredSessions& sessions,
                           const StartBarrier& wait_for_start);

}  // namespace vuora
