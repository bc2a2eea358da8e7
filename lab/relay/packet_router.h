#pragma once

#include "core/base/bytes.h"
#include "lab/link/packet.h"

namespace vuora {

/// Takes the packets that a relay thread has read from its sockets.
class PacketRouter {
 public:
  virtual ~PacketRouter() = default;

  virtual void route_packet(const PacketHeader& header, ByteView bytes, Timestamp send_time) = 0;
};

}  // namespace vuora
