#include "core/protocol/client_hello.h"

#include "core/protocol/stream_record.h"
#include "core/protocol/tls_field_reader.h"

namespace vuora {
namespace {

// From RFC 8446.
constexpr std::size_t kClientHelloType = 1;
constexpr std::size_t kAlpnExtension = 16;
constexpr std::size_t kPreSharedKeyExtension = 41;

}  // namespace

bool ClientHello::offers_protocol(std::string_view name) const {
  for (TlsFieldReader names{protocol_list}; !names.input.empty();) {
    if (view_as_text(names.read_vector(1).input) == name) return true;
  }
  return false;
}

std::optional<std::size_t> get_client_hello_size(ByteView stream) {
  if (stream.size() < kTlsHeaderSize) return std::nullopt;
  return kTlsHeaderSize + TlsFieldReader{stream.subspan(1 + kTlsVersionSize)}.read_integer(2);
}

ClientHello parse_client_hello(ByteView stream) {
  TlsFieldReader fields = TlsFieldReader{stream}.read_hello(kClientHelloType);
  ClientHello hello{.legacy_session_id = fields.read_vector(1).input};
  fields.read_vector(2);  // cipher_suites
  fields.read_vector(1);  // legacy_compression_methods
  const TlsFieldReader extensions = fields.read_vector(2);
  hello.protocol_list = extensions.find_extension(kAlpnExtension).read_vector(2).input;
  const ByteView identity = extensions.find_extension(kPreSharedKeyExtension).read_vector(2).read_vector(2).input;
  // The last byte is the size of the sealed request before it.
  if (!identity.empty() && identity.back() < identity.size()) {
    hello.token_identity = identity.first(identity.size() - 1 - identity.back());
    hello.sealed_request = identity.subspan(hello.token_identity.size(), identity.back());
  }
  return hello;
}

std::optional<TokenClaims> read_client_hello_claims(ByteView stream) {
  return decode_public_claims(parse_client_hello(stream).token_identity);
}

}  // namespace vuora
