#pragma once

#include "lab/scenario/scenario.h"

namespace vuora {

/// Returns the relay thread that owns a session. The sessions of one access link share a thread.
[[nodiscard]] inline std::size_t get_shard_index(const SessionPlan& session, std::size_t shard_count) {
  return session.link_index % shard_count;
}

/// Makes the kernel apply get_shard_index to each datagram's session id. `socket` is in an SO_REUSEPORT group that has
/// one socket for each shard, bound in shard order.
void attach_shard_steering(int socket, const Scenario& scenario, std::uint32_t shard_count);

}  // namespace vuora
