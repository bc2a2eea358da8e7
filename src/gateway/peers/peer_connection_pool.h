#pragma once

#include <list>
#include <mutex>

#include "core/protocol/token.h"
#include "gateway/directory/fleet_member.h"
#include "gateway/peers/peer_message_stream.h"

namespace vuora {

/// The accepting side closes a connection that was idle for at least this long.
inline constexpr Duration kPeerIdleTimeout = 10s;

struct OutgoingPeerConnection {
  std::shared_ptr<PeerMessageStream> stream;
  ClusterKey file_key;  // The one that authenticated the peer.
};

/// The connections to other gateways that no call is using. Thread-safe.
class PeerConnectionPool {
 public:
  /// Returns the connection to `peer` that was used last, if its key is still one of `file_keys`.
  [[nodiscard]] std::optional<OutgoingPeerConnection> take_connection(const FleetMember& peer,
                                                                      std::span<const ClusterKey> file_keys);
  void return_connection(const FleetMember& peer, OutgoingPeerConnection connection);

 private:
  struct Entry {
    GatewayId gateway_id = 0;
    std::string address;
    Timestamp expiry_time;
    OutgoingPeerConnection connection;
  };

  std::mutex mutex_;
  std::list<Entry> entries_;  // The last returned is first.
};

}  // namespace vuora
