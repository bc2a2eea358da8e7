#include <openssl/err.h>
#include <openssl/evp.h>

#include <stdexcept>

#include "core/protocol/key_exchange.h"

namespace vuora {
namespace {

void free_key(void* key) { EVP_PKEY_free(static_cast<EVP_PKEY*>(key)); }

}  // namespace

KeyPair::KeyPair() : key_(EVP_PKEY_Q_keygen(nullptr, nullptr, "X25519"), free_key) {
  std::size_t size = public_key_.size();
  if (!key_ || EVP_PKEY_get_raw_public_key(static_cast<EVP_PKEY*>(key_.get()), public_key_.data(), &size) != 1) {
    throw std::runtime_error("OpenSSL cannot generate an X25519 key");
  }
}

std::optional<Secret> KeyPair::compute_shared_secret(const PublicKey& peer_key) const {
  const std::unique_ptr<EVP_PKEY, void (*)(EVP_PKEY*)> peer(
      EVP_PKEY_new_raw_public_key(EVP_PKEY_X25519, nullptr, peer_key.data(), peer_key.size()), EVP_PKEY_free);
  const std::unique_ptr<EVP_PKEY_CTX, void (*)(EVP_PKEY_CTX*)> context(
      EVP_PKEY_CTX_new(static_cast<EVP_PKEY*>(key_.get()), nullptr), EVP_PKEY_CTX_free);
  Secret secret{};
  std::size_t size = secret.size();
  if (peer && context && EVP_PKEY_derive_init(context.get()) == 1 &&
      EVP_PKEY_derive_set_peer(context.get(), peer.get()) == 1 &&
      EVP_PKEY_derive(context.get(), secret.data(), &size) == 1) {
    return secret;
  }
  ERR_clear_error();  // A TLS handshake on this thread would take the queued error for its own.
  return std::nullopt;
}

}  // namespace vuora
