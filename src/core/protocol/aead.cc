#include "core/protocol/aead.h"

#include <algorithm>
#include <boost/endian/conversion.hpp>
#include <string>
#include <utility>

#include "core/base/prefetch.h"
#include "core/protocol/crypto.h"
#include "core/protocol/gcm_key.h"

namespace vuora {
namespace {

/// The key and initialization vector of one range of sequence numbers.
struct KeyGeneration {
  std::uint64_t index = 0;
  GcmNonce initialization_vector{};
  std::unique_ptr<GcmKey> key;

  [[nodiscard]] GcmNonce compute_nonce(std::uint64_t sequence) const {
    GcmNonce nonce = initialization_vector;
    std::uint8_t* low_bytes = std::span(nonce).last<sizeof(sequence)>().data();
    boost::endian::store_big_u64(low_bytes, boost::endian::load_big_u64(low_bytes) ^ sequence);
    return nonce;
  }
};

KeyGeneration derive_generation(const Secret& secret, std::uint64_t index) {
  std::array<std::uint8_t, sizeof(index)> context{};
  boost::endian::store_big_u64(context.data(), index);
  Secret material = derive_secret(secret, "vuora aead key", context);
  const GcmKeyBytes key_bytes = std::span(material).first<GcmKeyBytes::extent>();
  KeyGeneration generation{.index = index, .key = create_gcm_key(key_bytes)};
  std::copy_n(&material[key_bytes.size()], sizeof(GcmNonce), generation.initialization_vector.begin());
  erase_secret(material);
  return generation;
}

}  // namespace

Secret derive_secret(const Secret& secret, std::string_view label, ByteView context) {
  // The first block of HKDF-Expand is the same HMAC, of the info followed by the byte 1.
  return extract_secret(secret, view_as_bytes(std::string(label).append(view_as_text(context)) + '\x01'));
}

struct AeadCipher::State {
  unsigned key_update_shift;
  KeyGeneration current;
  KeyGeneration previous;  // Kept for datagrams that are reordered across a key update.
  Secret secret;

  /// Makes the generation of `sequence` the current one if it is cached, and returns whether it is.
  bool select_cached_generation(std::uint64_t sequence) {
    const std::uint64_t index = sequence >> key_update_shift;
    if (current.index != index && previous.key && previous.index == index) std::swap(current, previous);
    return current.index == index;
  }

  const KeyGeneration& select_generation(std::uint64_t sequence) {
    if (!select_cached_generation(sequence)) {
      previous = std::exchange(current, derive_generation(secret, sequence >> key_update_shift));
    }
    return current;
  }
};

AeadCipher::AeadCipher(const Secret& secret, unsigned key_update_shift)
    : state_(
          new State{.key_update_shift = key_update_shift, .current = derive_generation(secret, 0), .secret = secret}) {}
AeadCipher::AeadCipher(AeadCipher&&) noexcept = default;
AeadCipher& AeadCipher::operator=(AeadCipher&&) noexcept = default;
AeadCipher::~AeadCipher() {
  if (state_) erase_secret(state_->secret);
}

void AeadCipher::seal_message(std::uint64_t sequence, ByteView associated_data, ByteView plaintext,
                              std::uint8_t* output) {
  const KeyGeneration& generation = state_->select_generation(sequence);
  generation.key->seal_message(generation.compute_nonce(sequence), associated_data, plaintext, output);
}

bool AeadCipher::open_message(std::uint64_t sequence, ByteView associated_data, ByteView sealed, std::uint8_t* output) {
  if (sealed.size() < kAeadTagSize) return false;
  const auto open_with = [&](const KeyGeneration& generation) {
    return generation.key->open_message(generation.compute_nonce(sequence), associated_data,
                                        sealed.first(sealed.size() - kAeadTagSize), output);
  };
  if (state_->select_cached_generation(sequence)) return open_with(state_->current);
  // A forged sequence number must not evict a key.
  KeyGeneration candidate = derive_generation(state_->secret, sequence >> state_->key_update_shift);
  if (!open_with(candidate)) return false;
  state_->previous = std::exchange(state_->current, std::move(candidate));
  return true;
}

void AeadCipher::start_message(AeadOperation operation, std::uint64_t sequence, ByteView associated_data) {
  const KeyGeneration& generation = state_->select_generation(sequence);
  generation.key->start_message(operation, generation.compute_nonce(sequence), associated_data);
}

void AeadCipher::process_bytes(ByteView input, std::uint8_t* output) {
  state_->current.key->process_bytes(input, output);
}

void AeadCipher::list_hot_memory(PrefetchList& list) const {
  list.add_range(state_.get(), sizeof(State) - sizeof(state_->previous) - sizeof(state_->secret));
  state_->current.key->list_hot_memory(list);
}

void AeadCipher::write_tag(std::uint8_t* tag) { state_->current.key->write_tag(tag); }

bool AeadCipher::verify_tag(const std::uint8_t* tag) { return state_->current.key->verify_tag(tag); }

}  // namespace vuora
