#pragma once

#include "core/protocol/token.h"
#include "lab/scenario/scenario.h"
#include "peer_transport.h"

namespace vuora {

/// What a gateway and its load must agree on. Session `i` belongs to shard `i % shard_count`.
struct PeerOptions {
  std::optional<PeerProtocol> protocol;  // Unset for the product.
  Scenario scenario;
  ClusterKey key;
  EnumArray<Role, SocketAddress> addresses;
  std::size_t shard_count = 1;

  [[nodiscard]] std::vector<SessionId> list_sessions(std::size_t shard_index) const {
    std::vector<SessionId> session_ids;
    for (SessionId id = shard_index; id < scenario.sessions.size(); id += shard_count) session_ids.push_back(id);
    return session_ids;
  }
};

}  // namespace vuora
