#pragma once

#include <optional>

#include "core/protocol/aead.h"

namespace vuora {

using PublicKey = std::array<std::uint8_t, 32>;

/// An X25519 key pair from the system's random generator.
class KeyPair {
 public:
  KeyPair();

  [[nodiscard]] const PublicKey& get_public_key() const { return public_key_; }
  /// Returns nothing if `peer_key` is a point of small order, whose shared secret anyone could compute.
  [[nodiscard]] std::optional<Secret> compute_shared_secret(const PublicKey& peer_key) const;

 private:
  std::unique_ptr<void, void (*)(void*)> key_;  // The cryptographic library's private key.
  PublicKey public_key_{};
};

}  // namespace vuora
