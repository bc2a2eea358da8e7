#pragma once

#include <optional>

#include "core/base/bytes.h"
#include "core/base/socket_address.h"
#include "core/base/time.h"

namespace vuora {

/// The random start of each connection id that the gateway issues for one connection. A short header has it where a
/// native datagram has its session id, so the kernel's steering and the flood filter treat both alike.
using QuicKey = std::uint64_t;

/// A QuicKey in big-endian order, and a byte that tells the ids of one connection apart.
inline constexpr std::size_t kQuicConnectionIdSize = sizeof(QuicKey) + 1;

/// One UDP payload.
struct QuicPacket {
  ByteView bytes;
  SocketAddress peer_address;
  SocketAddress local_address;  // All zero unless the socket is bound to a wildcard address.
};

/// Every QUIC packet has this bit, and no datagram of a native client.
[[nodiscard]] inline bool has_quic_bit(ByteView bytes) { return !bytes.empty() && (bytes.front() & 0x40) != 0; }
/// Returns nothing unless the destination connection id has kQuicConnectionIdSize bytes.
[[nodiscard]] std::optional<QuicKey> read_quic_key(ByteView bytes);
/// Returns whether `bytes` could open a connection of QUIC version 1.
[[nodiscard]] bool is_quic_initial(ByteView bytes);

}  // namespace vuora
