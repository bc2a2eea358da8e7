#pragma once

// The headers of an IngestChannel, which docs/protocol.md describes. Numbers are the low bits of 64-bit counters.

#include "core/protocol/frame.h"
#include "core/transport/datagram_format.h"

namespace vuora {

/// No message starts with one of these bytes, because no MessageVariant has so many alternatives.
enum class IngestRecordType : std::uint8_t {
  probe = 0x7d,    // Asks for an `answer` at once.
  answer = 0x7e,   // Like a probe, it has no message.
  message = 0x7f,  // The message follows the header.
};

/// Starts each stream record, once the sender has received a datagram.
struct IngestRecordHeader {
  IngestRecordType type;
  boost::endian::big_uint32_t delivered_count;  // Of the peer's messages.
  boost::endian::big_uint32_t sequence;         // Messages sent before this one.
};

/// Starts the payload of an `ingest` datagram. A fragment of one message follows, or padding if `fragment_count` is 0.
struct IngestDatagramHeader {
  static constexpr std::uint16_t kNoAcknowledgment = UINT16_MAX;
  /// The sender's socket has recently overflowed, so a missing datagram is no sign of loss in the network.
  static constexpr std::uint8_t kOverflowFlag = 0x01;

  std::uint8_t flags;
  boost::endian::big_uint32_t delivered_count;
  boost::endian::big_uint24_t end_nonce;  // These two are those of the sender's DatagramOpener.
  boost::endian::big_uint64_t opened_bits;
  boost::endian::big_uint16_t max_acknowledgment_delay_ms;
  boost::endian::big_uint24_t sequence;
  boost::endian::big_uint16_t fragment_count;
  boost::endian::big_uint16_t fragment_index;
};

static_assert(sizeof(IngestRecordHeader) == 9 && sizeof(IngestDatagramHeader) == 25);

inline constexpr std::size_t kIngestOverhead = kClientOverhead + sizeof(IngestDatagramHeader);
/// Fits an MTU of 1,500 with either IP version.
inline constexpr std::size_t kMaxIngestDatagramSize = 1'452;
inline constexpr std::size_t kMaxIngestMessageSize = kMaxFrameBodySize + 1'024;

/// A sender with more unacknowledged bytes uses only the stream, which bounds what its peer holds out of order.
inline constexpr std::size_t kMaxUnacknowledgedIngestSize = 2'000'000;
/// Both ends count this much for the bookkeeping of each buffer.
inline constexpr std::size_t kIngestBufferOverhead = 128;

struct IngestFragment {
  std::int64_t sequence = 0;
  std::uint16_t count = 0;  // Of its message.
  std::uint16_t index = 0;
};

}  // namespace vuora
