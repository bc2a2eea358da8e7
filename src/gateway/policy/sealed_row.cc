#include "gateway/policy/sealed_row.h"

#include <algorithm>

#include "core/protocol/codec.h"
#include "platform/io/random.h"

namespace vuora {
namespace {

struct SealedRow {
  Secret salt{};
  std::vector<ByteVector> row_keys;  // One random key, encrypted with each key of the key file.
  ByteVector ciphertext;
};

Secret derive_wrapping_key(const ClusterKey& key, const Secret& salt) {
  return derive_secret(key.secret, "vuora policy log", salt);
}

/// `secret` must seal nothing else.
ByteVector seal_plaintext(const Secret& secret, ByteView plaintext) {
  ByteVector ciphertext(plaintext.size() + kAeadTagSize);
  AeadCipher(secret, 0).seal_message(0, {}, plaintext, ciphertext.data());
  return ciphertext;
}

}  // namespace

ByteVector seal_row(std::span<const ClusterKey> keys, ByteView plaintext) {
  const auto row_key = generate_random<Secret>();
  SealedRow row{.salt = generate_random<Secret>(), .ciphertext = seal_plaintext(row_key, plaintext)};
  for (const ClusterKey& key : keys)
    row.row_keys.push_back(seal_plaintext(derive_wrapping_key(key, row.salt), row_key));
  ByteVector bytes;
  encode_value(row, bytes);
  return bytes;
}

std::optional<ByteVector> open_row(std::span<const ClusterKey> keys, ByteView sealed) {
  const std::optional<SealedRow> row = Decoder(sealed).decode_value<SealedRow>();
  if (!row) return std::nullopt;
  for (const ClusterKey& key : keys) {
    for (const ByteVector& wrapped_key : row->row_keys) {
      const std::optional<ByteVector> bytes = open_ciphertext(derive_wrapping_key(key, row->salt), 0, wrapped_key);
      if (!bytes || bytes->size() != sizeof(Secret)) continue;
      Secret row_key{};
      std::ranges::copy(*bytes, row_key.begin());
      return open_ciphertext(row_key, 0, row->ciphertext);
    }
  }
  return std::nullopt;
}

std::optional<ByteVector> open_ciphertext(const Secret& secret, std::uint64_t sequence, ByteView sealed) {
  if (sealed.size() < kAeadTagSize) return std::nullopt;
  ByteVector plaintext(sealed.size());
  if (!AeadCipher(secret, 0).open_message(sequence, {}, sealed, plaintext.data())) return std::nullopt;
  plaintext.resize(sealed.size() - kAeadTagSize);
  return plaintext;
}

}  // namespace vuora
