#include "core/protocol/signed_checkpoint.h"

#include <openssl/crypto.h>

#include "core/protocol/codec.h"

namespace vuora {

SignedCheckpoint sign_checkpoint(const ClusterKey& key, const GatewayRecord& record) {
  return {record, key.key_id, derive_secret(key.secret, "vuora checkpoint", Encoder().encode_message(record))};
}

bool verify_checkpoint(const ClusterKey& key, const SignedCheckpoint& checkpoint) {
  const Secret expected = sign_checkpoint(key, checkpoint.record).signature;
  return CRYPTO_memcmp(expected.data(), checkpoint.signature.data(), expected.size()) == 0;
}

}  // namespace vuora
