#include <openssl/core_names.h>
#include <openssl/crypto.h>
#include <openssl/evp.h>
#include <openssl/sha.h>

#include <memory>
#include <stdexcept>

#include "core/protocol/crypto.h"
#include "core/protocol/gcm_key.h"

namespace vuora {
namespace {

using MacContext = std::unique_ptr<EVP_MAC_CTX, decltype(&EVP_MAC_CTX_free)>;

/// Returns null on failure. Copying the result is several times faster than OpenSSL's look-up of the algorithms.
EVP_MAC_CTX* create_hmac_prototype() {
  const std::unique_ptr<EVP_MAC, decltype(&EVP_MAC_free)> mac(EVP_MAC_fetch(nullptr, "HMAC", nullptr), EVP_MAC_free);
  MacContext context(mac ? EVP_MAC_CTX_new(mac.get()) : nullptr, EVP_MAC_CTX_free);
  std::string digest_name = "SHA256";
  const std::array parameters{OSSL_PARAM_construct_utf8_string(OSSL_MAC_PARAM_DIGEST, digest_name.data(), 0),
                              OSSL_PARAM_construct_end()};
  const Secret key{};
  const bool has_succeeded = context && EVP_MAC_init(context.get(), key.data(), key.size(), parameters.data()) == 1;
  return has_succeeded ? context.release() : nullptr;
}

}  // namespace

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
  static const EVP_MAC_CTX* const prototype = create_hmac_prototype();
  const MacContext context(prototype != nullptr ? EVP_MAC_CTX_dup(prototype) : nullptr, EVP_MAC_CTX_free);
  Secret result{};
  std::size_t result_size = 0;
  if (!context || EVP_MAC_init(context.get(), salt.data(), salt.size(), nullptr) != 1 ||
      EVP_MAC_update(context.get(), key_material.data(), key_material.size()) != 1 ||
      EVP_MAC_final(context.get(), result.data(), &result_size, result.size()) != 1) {
    throw std::runtime_error("OpenSSL cannot compute HMAC-SHA256");
  }
  return result;
}

std::unique_ptr<GcmKey> create_gcm_key(GcmKeyBytes key) {
  std::unique_ptr<GcmKey> result = create_ipsec_mb_gcm_key(key);
  return result ? std::move(result) : create_openssl_gcm_key(key);
}

}  // namespace vuora
