#include <openssl/crypto.h>
#include <openssl/hmac.h>
#include <openssl/sha.h>

#include <stdexcept>

#include "core/protocol/crypto.h"
#include "core/protocol/gcm_key.h"

namespace vuora {

Secret compute_sha256(ByteView input) {
  Secret digest{};
  SHA256(input.data(), input.size(), digest.data());
  return digest;
}

bool are_secrets_equal(const Secret& first, const Secret& second) {
  return CRYPTO_memcmp(first.data(), second.data(), sizeof(Secret)) == 0;
}

void erase_secret(Secret& secret) { OPENSSL_cleanse(secret.data(), secret.size()); }

Secret extract_secret(const Secret& salt, ByteView key_material) {
  Secret result{};
  if (HMAC(EVP_sha256(), salt.data(), sizeof(salt), key_material.data(), key_material.size(), result.data(), nullptr) ==
      nullptr) {
    throw std::runtime_error("OpenSSL cannot compute HMAC-SHA256");
  }
  return result;
}

std::unique_ptr<GcmKey> create_gcm_key(GcmKeyBytes key) {
  std::unique_ptr<GcmKey> result = create_ipsec_mb_gcm_key(key);
  return result ? std::move(result) : create_openssl_gcm_key(key);
}

}  // namespace vuora
