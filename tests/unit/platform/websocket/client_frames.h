#pragma once

#include <array>

#include "core/base/bytes.h"

namespace vuora {

/// The example of RFC 6455, section 1.3.
inline constexpr std::string_view kUpgradeRequest =
    "GET / HTTP/1.1\r\nHost: gateway\r\nUpgrade: websocket\r\nConnection: keep-alive, Upgrade\r\n"
    "Sec-WebSocket-Key: dGhlIHNhbXBsZSBub25jZQ==\r\nSec-WebSocket-Version: 13\r\n\r\n";
inline constexpr std::uint8_t kBinaryFrameByte = 0x82;

/// Appends a masked frame, with the shortest length field.
inline void append_client_frame(std::uint8_t first_byte, ByteView payload, ByteVector& output) {
  const std::size_t length_size = payload.size() < 126 ? 0 : payload.size() <= UINT16_MAX ? 2 : 8;
  output.push_back(first_byte);
  output.push_back(0x80 | (length_size == 0 ? payload.size() : length_size == 2 ? 126 : 127));
  for (std::size_t index = length_size; index-- > 0;) output.push_back(payload.size() >> (8 * index));
  constexpr std::array<std::uint8_t, 4> kMask{0x37, 0xfa, 0x21, 0x3d};
  output.insert(output.end(), kMask.begin(), kMask.end());
  for (std::size_t index = 0; index < payload.size(); ++index) output.push_back(payload[index] ^ kMask[index % 4]);
}

}  // namespace vuora
