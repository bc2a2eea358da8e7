#pragma once

#include "core/protocol/types.h"

namespace vuora {

VUORA_ENUM(Direction, from_gateway, to_gateway);

/// `stream_open` is a TCP SYN, and `stream_close` a FIN or RST. Both are ordered with the stream's data.
VUORA_ENUM(PacketKind, datagrams, stream_open, stream_data, stream_close);

/// Describes a burst of UDP datagrams, or a piece of a TCP stream, between a gateway and a desktop or client.
struct PacketHeader {
  PacketKind kind = PacketKind::datagrams;
  Direction direction = Direction::from_gateway;
  Role peer_role = Role::client;  // A desktop's packets cross no uplink and no access link.
  GatewayId gateway = 0;
  SessionId session_id = 0;
  /// Chosen by the caller. It names the TCP connection, uniquely in the network, or the client's UDP socket.
  std::uint64_t flow_id = 0;
  /// The size of each datagram of a burst but the last, which may be shorter. 0 means one datagram.
  std::uint32_t segment_size = 0;
  /// Stands for the client's public UDP port. The network sets it on datagrams to a gateway. On datagrams from a
  /// gateway, the caller passes the value that belongs to their destination, and the network drops stale ones.
  std::uint32_t rebind_count = 0;
};

}  // namespace vuora
