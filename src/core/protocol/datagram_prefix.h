#pragma once

// The cleartext start of every datagram, in both directions: one type byte, then the session id in big-endian order.

#include <boost/endian/conversion.hpp>
#include <optional>

#include "core/base/bytes.h"
#include "core/protocol/types.h"

namespace vuora {

inline constexpr std::size_t kSessionIdOffset = 1;
inline constexpr std::size_t kDatagramPrefixSize = kSessionIdOffset + sizeof(SessionId);

/// Limits of the UDP payload size. A path starts at the minimum, which fits an MTU of 576.
inline constexpr std::size_t kMinDatagramSize = 528;
inline constexpr std::size_t kMaxDatagramSize = 1'472;
/// Holds any one message. Nearly every path carries it, and on the others a large message travels in parts.
inline constexpr std::size_t kBaseDatagramSize = 1'200;

/// A QUIC packet that carries one datagram is padded to this many bytes more, so that both ends know its wire size.
/// QUIC needs 22 or 23 and the browser's connection id. The rest holds an ACK frame.
inline constexpr std::size_t kQuicOverhead = 40;
/// The longest that a browser's packet waits for a datagram to carry its acknowledgment.
inline constexpr Duration kMaxQuicAckDelay = 40ms;

/// Limits of one segmented (GSO) send.
inline constexpr std::size_t kMaxBurstSize = 65'000;
inline constexpr std::size_t kMaxBurstDatagramCount = 64;

[[nodiscard]] inline std::optional<SessionId> read_session_id(ByteView datagram) {
  if (datagram.size() < kDatagramPrefixSize) return std::nullopt;
  return boost::endian::load_big_u64(&datagram[kSessionIdOffset]);
}

}  // namespace vuora
