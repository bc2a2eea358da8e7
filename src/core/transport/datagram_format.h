#pragma once

// The layout of datagrams. Each is a cleartext header, which is the associated data, then a payload and a tag.
// docs/access-links.md describes the fields, and tools/wireshark/vuora.lua decodes them.

#include <boost/endian/arithmetic.hpp>
#include <cstring>

#include "core/protocol/aead.h"
#include "core/protocol/datagram_prefix.h"

namespace vuora {

enum class DatagramType : std::uint8_t {
  // Gateway to client.
  fragment = 0x01,         // Frame data or parity.
  messages = 0x02,         // Encoded messages.
  probe = 0x03,            // Padding, possibly empty, that asks for prompt feedback.
  challenge = 0x04,        // A PathChallenge.
  lazy_fragment = 0x05,    // A fragment whose report may wait longer, unless the frames pause.
  spaced_fragment = 0x06,  // The same at a frame rate so low that only a pause within a frame is reported early.
  prompt_fragment = 0x07,  // A fragment of a flow that fills its link, which needs frequent reports.
  bulk_messages = 0x20,    // Encoded messages that need feedback, because they fill the budget.
  message_part = 0x21,     // A PayloadPartHeader, then part of a message that exceeds the datagram size.
  // Client to gateway.
  feedback = 0x11,         // A Feedback, then encoded messages.
  client_messages = 0x12,  // Encoded messages, possibly none.
  feedback_part = 0x13,    // A PayloadPartHeader, then part of the payload of a `feedback` datagram.
  // Between a desktop and a gateway, in both directions.
  ingest = 0x31,  // An IngestDatagramHeader, then a fragment of a message or padding.
};

[[nodiscard]] constexpr bool is_lazy_type(DatagramType type) {
  return type == DatagramType::lazy_fragment || type == DatagramType::spaced_fragment;
}

[[nodiscard]] constexpr bool is_fragment_type(DatagramType type) {
  return type == DatagramType::fragment || type == DatagramType::prompt_fragment || is_lazy_type(type);
}

using PathChallenge = std::array<std::uint8_t, 8>;

/// Below the 2^23 messages that AES-GCM permits for one key (RFC 9001).
inline constexpr unsigned kDatagramKeyUpdateShift = 20;

/// Starts each datagram from the gateway. The numbers after `session_id` are the low bits of 64-bit counters.
struct GatewayHeader {
  /// Set if the gateway counts IPv6 overhead for this datagram. Behind NAT64, the client's IP version differs.
  static constexpr std::uint8_t kIpv6Flag = 0x08;
  /// Set if the path is known to carry kBaseDatagramSize, so that the client need not divide its payloads.
  static constexpr std::uint8_t kBaseSizeFlag = 0x40;

  std::uint8_t type_and_flag;
  boost::endian::big_uint64_t session_id;
  boost::endian::big_uint24_t nonce;        // Datagrams sealed before this one, including any that the kernel refused.
  boost::endian::big_uint24_t sequence;     // Datagrams sent before this one.
  boost::endian::big_uint32_t wire_offset;  // Wire bytes sent before this one.

  [[nodiscard]] DatagramType get_type() const {
    return static_cast<DatagramType>(type_and_flag & ~(kIpv6Flag | kBaseSizeFlag));
  }
  [[nodiscard]] IpVersion get_ip_version() const {
    return (type_and_flag & kIpv6Flag) != 0 ? IpVersion::v6 : IpVersion::v4;
  }
};

/// Follows the GatewayHeader of a fragment. A payload's bytes beyond `body_size` are encoded messages.
struct FragmentHeader {
  boost::endian::big_uint32_t frame_number;  // The low bits of the frame index.
  boost::endian::big_uint24_t body_size;
  boost::endian::big_uint16_t fragment_index;
};

/// Starts each datagram from the client, and each `ingest` datagram.
struct ClientHeader {
  DatagramType type;
  boost::endian::big_uint64_t session_id;
  boost::endian::big_uint32_t nonce;
};

inline constexpr std::size_t kControlOverhead = sizeof(GatewayHeader) + kAeadTagSize;
inline constexpr std::size_t kFragmentOverhead = kControlOverhead + sizeof(FragmentHeader);
inline constexpr std::size_t kClientOverhead = sizeof(ClientHeader) + kAeadTagSize;

static_assert(sizeof(GatewayHeader) == 19 && sizeof(FragmentHeader) == 9 && sizeof(ClientHeader) == 13);
static_assert(offsetof(GatewayHeader, session_id) == kSessionIdOffset);
static_assert(offsetof(ClientHeader, session_id) == kSessionIdOffset);

/// `bytes` must hold at least `sizeof(Header)` bytes.
template <typename Header>
[[nodiscard]] Header load_header(ByteView bytes) {
  Header header;
  std::memcpy(&header, bytes.data(), sizeof(Header));
  return header;
}

/// Returns the counter nearest to `expected` whose low bits are the header field `truncated`.
template <typename Field>
[[nodiscard]] std::int64_t expand_counter(Field truncated, std::int64_t expected) {
  constexpr std::int64_t kModulus = std::int64_t{1} << (8 * sizeof(Field));
  const std::int64_t lowest = std::max<std::int64_t>(expected - (kModulus / 2), 0);
  return lowest + ((std::int64_t{truncated.value()} - lowest) & (kModulus - 1));
}

}  // namespace vuora
