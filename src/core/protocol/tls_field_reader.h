#pragma once

#include <utility>

#include "core/base/bytes.h"

namespace vuora {

// From RFC 8446.
inline constexpr std::uint8_t kTlsHandshakeContentType = 22;
inline constexpr std::size_t kTlsVersionSize = 2;
inline constexpr std::size_t kTlsRandomSize = 32;

/// Reads TLS fields. A field that exceeds the input is empty or 0, as is every field after it.
struct TlsFieldReader {
  ByteView input;

  ByteView read_bytes(std::size_t size) {
    if (size > input.size()) return input = {};
    return std::exchange(input, input.subspan(size)).first(size);
  }

  std::size_t read_integer(std::size_t size) {
    std::size_t value = 0;
    for (const std::uint8_t byte : read_bytes(size)) value = (value << 8) | byte;
    return value;
  }

  /// Reads a field that follows its length of `length_size` bytes.
  TlsFieldReader read_vector(std::size_t length_size) { return {read_bytes(read_integer(length_size))}; }

  /// Reads a record that starts with a hello message of `message_type`, and returns the fields after its random.
  TlsFieldReader read_hello(std::size_t message_type) {
    if (read_integer(1) != kTlsHandshakeContentType) return {};
    read_bytes(kTlsVersionSize);
    TlsFieldReader handshake = read_vector(2);
    if (handshake.read_integer(1) != message_type) return {};
    TlsFieldReader hello = handshake.read_vector(3);
    hello.read_bytes(kTlsVersionSize + kTlsRandomSize);
    return hello;
  }

  /// Returns the data of the extension of `type` in a list of extensions. It is empty if there is none.
  [[nodiscard]] TlsFieldReader find_extension(std::size_t type) const {
    for (TlsFieldReader extensions = *this; !extensions.input.empty();) {
      const bool is_match = extensions.read_integer(2) == type;
      const TlsFieldReader extension = extensions.read_vector(2);
      if (is_match) return extension;
    }
    return {};
  }
};

}  // namespace vuora
