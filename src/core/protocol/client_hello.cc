#include "core/protocol/client_hello.h"

#include <utility>

#include "core/protocol/stream_record.h"

namespace vuora {
namespace {

// From RFC 8446.
constexpr std::size_t kVersionSize = 2;
constexpr std::size_t kRandomSize = 32;
constexpr std::size_t kHandshakeContentType = 22;
constexpr std::size_t kClientHelloType = 1;
constexpr std::size_t kPreSharedKeyExtension = 41;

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
};

}  // namespace

std::optional<std::size_t> get_client_hello_size(ByteView stream) {
  if (stream.size() < kTlsHeaderSize) return std::nullopt;
  return kTlsHeaderSize + TlsFieldReader{stream.subspan(1 + kVersionSize)}.read_integer(2);
}

std::optional<TokenClaims> read_client_hello_claims(ByteView stream) {
  TlsFieldReader record{stream};
  if (record.read_integer(1) != kHandshakeContentType) return std::nullopt;
  record.read_bytes(kVersionSize);
  TlsFieldReader handshake = record.read_vector(2);
  if (handshake.read_integer(1) != kClientHelloType) return std::nullopt;
  TlsFieldReader hello = handshake.read_vector(3);
  hello.read_bytes(kVersionSize + kRandomSize);
  hello.read_vector(1);  // legacy_session_id
  hello.read_vector(2);  // cipher_suites
  hello.read_vector(1);  // legacy_compression_methods
  for (TlsFieldReader extensions = hello.read_vector(2); !extensions.input.empty();) {
    const std::size_t type = extensions.read_integer(2);
    TlsFieldReader extension = extensions.read_vector(2);
    if (type == kPreSharedKeyExtension) return decode_public_claims(extension.read_vector(2).read_vector(2).input);
  }
  return std::nullopt;
}

}  // namespace vuora
