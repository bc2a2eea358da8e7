#pragma once

#include <algorithm>
#include <array>
#include <boost/endian/conversion.hpp>
#include <optional>

#include "core/base/bytes.h"

namespace vuora {

/// docs/media.md defines the encoding.
struct CursorImage {
  static constexpr std::uint16_t kMaxSide = 128;
  static constexpr std::size_t kHeaderSize = 8;

  std::uint16_t width = 0;
  std::uint16_t height = 0;
  std::uint16_t hotspot_x = 0;
  std::uint16_t hotspot_y = 0;
  ByteVector pixels;  // RGBA, not premultiplied. Empty for a hidden cursor.

  [[nodiscard]] ByteVector encode_shape() const {
    ByteVector bytes;
    for (const std::uint16_t field : {width, height, hotspot_x, hotspot_y}) {
      bytes.resize(bytes.size() + 2);
      boost::endian::store_big_u16(&bytes[bytes.size() - 2], field);
    }
    bytes.insert(bytes.end(), pixels.begin(), pixels.end());
    return bytes;
  }

  /// Returns nothing for a malformed shape.
  [[nodiscard]] static std::optional<CursorImage> decode_shape(ByteView bytes) {
    if (bytes.size() < kHeaderSize) return std::nullopt;
    const auto load_field = [&](std::size_t index) { return boost::endian::load_big_u16(&bytes[2 * index]); };
    CursorImage shape{
        load_field(0), load_field(1), load_field(2), load_field(3), {bytes.begin() + kHeaderSize, bytes.end()}};
    const bool is_valid = std::max(shape.width, shape.height) <= kMaxSide &&
                          shape.pixels.size() == std::size_t{shape.width} * shape.height * 4;
    return is_valid ? std::optional(std::move(shape)) : std::nullopt;
  }
};

/// In the desktop's pixels.
struct CursorPosition {
  static constexpr std::size_t kSize = 8;

  std::int32_t x = 0;
  std::int32_t y = 0;

  bool operator==(const CursorPosition&) const = default;

  [[nodiscard]] std::array<std::uint8_t, kSize> encode_position() const {
    std::array<std::uint8_t, kSize> bytes{};
    boost::endian::store_big_s32(bytes.data(), x);
    boost::endian::store_big_s32(&bytes[4], y);
    return bytes;
  }

  [[nodiscard]] static std::optional<CursorPosition> decode_position(ByteView bytes) {
    if (bytes.size() < kSize) return std::nullopt;
    return CursorPosition{boost::endian::load_big_s32(bytes.data()), boost::endian::load_big_s32(&bytes[4])};
  }
};

}  // namespace vuora
