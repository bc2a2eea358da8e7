#include "core/protocol/dial_cipher.h"

#include <boost/endian/conversion.hpp>

#include "core/protocol/codec.h"
#include "core/protocol/tls_field_reader.h"

namespace vuora {
namespace {

// From RFC 8446.
constexpr std::uint8_t kServerHelloType = 2;
constexpr std::uint8_t kSupportedVersionsExtension = 43;
constexpr std::uint8_t kCookieExtension = 44;
/// The SHA-256 of "HelloRetryRequest".
constexpr std::array<std::uint8_t, kTlsRandomSize> kRetryRequestRandom{
    0xcf, 0x21, 0xad, 0x74, 0xe5, 0x9a, 0x61, 0x11, 0xbe, 0x1d, 0x8c, 0x02, 0x1e, 0x65, 0xb8, 0x91,
    0xc2, 0xa2, 0x11, 0x16, 0x7a, 0xbb, 0x8c, 0x5e, 0x07, 0x9e, 0x09, 0xe2, 0xc8, 0xa8, 0x33, 0x9c};

constexpr std::uint64_t kRequestSequence = 0;
/// Every sequence number under 2^63 uses the first key.
constexpr unsigned kDialKeyUpdateShift = 63;

void append_tls_vector(ByteVector& output, std::size_t length_size, ByteView field) {
  while (length_size-- > 0) output.push_back(static_cast<std::uint8_t>(field.size() >> (8 * length_size)));
  std::ranges::copy(field, std::back_inserter(output));
}

ByteVector create_tls_vector(ByteVector prefix, std::size_t length_size, ByteView field) {
  append_tls_vector(prefix, length_size, field);
  return prefix;
}

template <typename Message>
void append_sealed_dial_message(AeadCipher& cipher, std::uint64_t sequence, const Message& message,
                                ByteVector& output) {
  Encoder encoder;
  const ByteView plaintext = encoder.encode_message(message);
  const std::size_t offset = output.size();
  output.resize(offset + plaintext.size() + kAeadTagSize);
  cipher.seal_message(sequence, {}, plaintext, &output[offset]);
}

template <typename Message>
std::optional<Message> open_dial_message(AeadCipher& cipher, std::uint64_t sequence, ByteView sealed) {
  if (sealed.size() <= kAeadTagSize) return std::nullopt;
  ByteVector plaintext(sealed.size() - kAeadTagSize);
  if (!cipher.open_message(sequence, {}, sealed, plaintext.data())) return std::nullopt;
  return Decoder(plaintext).decode_value<Message>();
}

/// The result is never kRequestSequence.
std::uint64_t derive_refusal_sequence(std::uint64_t random_value) { return (random_value >> 1) | 1; }

}  // namespace

DialCipher::DialCipher(const Secret& pre_shared_key, const DialNonce& nonce)
    : nonce_(nonce), cipher_(derive_secret(pre_shared_key, "vuora dial key", nonce), kDialKeyUpdateShift) {}

DialNonce DialCipher::read_nonce(ByteView sealed_request) {
  DialNonce nonce{};
  std::ranges::copy(TlsFieldReader{sealed_request}.read_bytes(nonce.size()), nonce.begin());
  return nonce;
}

ByteVector DialCipher::append_request(ByteVector token_identity, DialRequest request) {
  const std::size_t offset = token_identity.size();
  std::ranges::copy(nonce_, std::back_inserter(token_identity));
  append_sealed_dial_message(cipher_, kRequestSequence, request, token_identity);
  token_identity.push_back(static_cast<std::uint8_t>(token_identity.size() - offset));
  return token_identity;
}

std::optional<DialRequest> DialCipher::open_request(ByteView sealed_request) {
  TlsFieldReader fields{sealed_request};
  fields.read_bytes(nonce_.size());
  return open_dial_message<DialRequest>(cipher_, kRequestSequence, fields.input);
}

ByteVector DialCipher::seal_refusal(const DialRefusal& refusal, ByteView legacy_session_id,
                                    std::uint64_t random_value) {
  ByteVector cookie(sizeof(random_value));
  boost::endian::store_big_u64(cookie.data(), random_value);
  append_sealed_dial_message(cipher_, derive_refusal_sequence(random_value), refusal, cookie);
  ByteVector extensions{0, kSupportedVersionsExtension, 0, 2, 3, 4, 0, kCookieExtension};
  append_tls_vector(extensions, 2, create_tls_vector({}, 2, cookie));
  ByteVector hello{3, 3};
  std::ranges::copy(kRetryRequestRandom, std::back_inserter(hello));
  append_tls_vector(hello, 1, legacy_session_id);
  for (const std::uint8_t byte : {0x13, 0x01, 0x00}) hello.push_back(byte);  // The cipher suite, and no compression.
  append_tls_vector(hello, 2, extensions);
  return create_tls_vector({kTlsHandshakeContentType, 3, 3}, 2, create_tls_vector({kServerHelloType}, 3, hello));
}

std::optional<DialRefusal> DialCipher::open_refusal(ByteView record) {
  TlsFieldReader fields = TlsFieldReader{record}.read_hello(kServerHelloType);
  fields.read_vector(1);  // legacy_session_id_echo
  fields.read_bytes(3);   // cipher_suite and legacy_compression_method
  TlsFieldReader cookie = fields.read_vector(2).find_extension(kCookieExtension).read_vector(2);
  const ByteView random_bytes = cookie.read_bytes(sizeof(std::uint64_t));
  if (random_bytes.empty()) return std::nullopt;
  const std::uint64_t sequence = derive_refusal_sequence(boost::endian::load_big_u64(random_bytes.data()));
  std::optional<DialRefusal> refusal = open_dial_message<DialRefusal>(cipher_, sequence, cookie.input);
  if (refusal) refusal->retry_delay = std::clamp(refusal->retry_delay, Duration{}, kMaxRetryDelay);
  return refusal;
}

}  // namespace vuora
