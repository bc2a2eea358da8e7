// The core's cryptographic primitives on BearSSL. WebAssembly has no AES instruction, so AES is bitsliced, and no
// branch or memory address depends on a key.

#include <bearssl.h>

#include <cstring>

#include "browser_random.h"
#include "core/protocol/crypto.h"
#include "core/protocol/gcm_key.h"
#include "core/protocol/key_exchange.h"

namespace vuora {
namespace {

class BearsslGcmKey final : public GcmKey {
 public:
  explicit BearsslGcmKey(GcmKeyBytes key) {
    br_aes_ct64_ctr_init(&aes_, key.data(), key.size());
    br_gcm_init(&gcm_, &aes_.vtable, br_ghash_ctmul64);
  }
  BearsslGcmKey(const BearsslGcmKey&) = delete;
  BearsslGcmKey& operator=(const BearsslGcmKey&) = delete;
  ~BearsslGcmKey() override {
    ::explicit_bzero(&aes_, sizeof(aes_));
    ::explicit_bzero(&gcm_, sizeof(gcm_));
  }

  void seal_message(const GcmNonce& nonce, ByteView associated_data, ByteView plaintext,
                    std::uint8_t* output) override {
    start_message(AeadOperation::seal, nonce, associated_data);
    process_bytes(plaintext, output);
    write_tag(output + plaintext.size());
  }

  bool open_message(const GcmNonce& nonce, ByteView associated_data, ByteView ciphertext,
                    std::uint8_t* output) override {
    start_message(AeadOperation::open, nonce, associated_data);
    process_bytes(ciphertext, output);
    return verify_tag(ciphertext.data() + ciphertext.size());
  }

  void start_message(AeadOperation operation, const GcmNonce& nonce, ByteView associated_data) override {
    operation_ = operation;
    br_gcm_reset(&gcm_, nonce.data(), nonce.size());
    br_gcm_aad_inject(&gcm_, associated_data.data(), associated_data.size());
    br_gcm_flip(&gcm_);
  }

  void process_bytes(ByteView input, std::uint8_t* output) override {
    if (input.empty()) return;
    if (output != input.data()) std::memmove(output, input.data(), input.size());
    br_gcm_run(&gcm_, operation_ == AeadOperation::seal ? 1 : 0, output, input.size());
  }

  void write_tag(std::uint8_t* tag) override { br_gcm_get_tag(&gcm_, tag); }
  bool verify_tag(const std::uint8_t* tag) override { return br_gcm_check_tag(&gcm_, tag) == 1; }

 private:
  br_aes_ct64_ctr_keys aes_{};
  br_gcm_context gcm_{};  // Points to `aes_`.
  AeadOperation operation_ = AeadOperation::seal;
};

void free_private_key(void* key) {
  erase_secret(*static_cast<Secret*>(key));
  delete static_cast<Secret*>(key);
}

}  // namespace

std::unique_ptr<GcmKey> create_gcm_key(GcmKeyBytes key) { return std::make_unique<BearsslGcmKey>(key); }

Secret compute_sha256(ByteView input) {
  br_sha256_context context;
  br_sha256_init(&context);
  br_sha256_update(&context, input.data(), input.size());
  Secret digest{};
  br_sha256_out(&context, digest.data());
  return digest;
}

Secret extract_secret(const Secret& salt, ByteView key_material) {
  br_hmac_key_context key;
  br_hmac_key_init(&key, &br_sha256_vtable, salt.data(), salt.size());
  br_hmac_context context;
  br_hmac_init(&context, &key, 0);
  br_hmac_update(&context, key_material.data(), key_material.size());
  Secret result{};
  br_hmac_out(&context, result.data());
  return result;
}

bool are_secrets_equal(const Secret& first, const Secret& second) {
  volatile std::uint8_t difference = 0;
  for (std::size_t index = 0; index < first.size(); ++index) difference = difference | (first[index] ^ second[index]);
  return difference == 0;
}

void erase_secret(Secret& secret) { ::explicit_bzero(secret.data(), secret.size()); }

/// BearSSL clamps the scalar.
KeyPair::KeyPair() : key_(new Secret(generate_random_value<Secret>()), free_private_key) {
  const Secret& scalar = *static_cast<const Secret*>(key_.get());
  br_ec_c25519_m31.mulgen(public_key_.data(), scalar.data(), scalar.size(), BR_EC_curve25519);
}

std::optional<Secret> KeyPair::compute_shared_secret(const PublicKey& peer_key) const {
  const Secret& scalar = *static_cast<const Secret*>(key_.get());
  Secret secret = peer_key;
  if (br_ec_c25519_m31.mul(secret.data(), secret.size(), scalar.data(), scalar.size(), BR_EC_curve25519) != 1 ||
      are_secrets_equal(secret, Secret{})) {
    return std::nullopt;
  }
  return secret;
}

}  // namespace vuora
