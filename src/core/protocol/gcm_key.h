#pragma once

// The AES-128-GCM implementations behind AeadCipher.

#include "core/protocol/aead.h"

namespace vuora {

using GcmKeyBytes = std::span<const std::uint8_t, 16>;
using GcmNonce = std::array<std::uint8_t, 12>;

/// An expanded key. The methods have the contracts of their namesakes in AeadCipher.
class GcmKey {
 public:
  virtual ~GcmKey() = default;

  virtual void seal_message(const GcmNonce& nonce, ByteView associated_data, ByteView plaintext,
                            std::uint8_t* output) = 0;
  /// The tag follows `ciphertext` in memory.
  [[nodiscard]] virtual bool open_message(const GcmNonce& nonce, ByteView associated_data, ByteView ciphertext,
                                          std::uint8_t* output) = 0;

  virtual void start_message(AeadOperation operation, const GcmNonce& nonce, ByteView associated_data) = 0;
  virtual void process_bytes(ByteView input, std::uint8_t* output) = 0;
  virtual void write_tag(std::uint8_t* tag) = 0;
  [[nodiscard]] virtual bool verify_tag(const std::uint8_t* tag) = 0;

  virtual void list_hot_memory(PrefetchList& /*list*/) const {}
};

/// Selects the fastest implementation for this processor.
[[nodiscard]] std::unique_ptr<GcmKey> create_gcm_key(GcmKeyBytes key);
[[nodiscard]] std::unique_ptr<GcmKey> create_openssl_gcm_key(GcmKeyBytes key);
/// Returns null unless the processor is x86-64 with AES-NI.
[[nodiscard]] std::unique_ptr<GcmKey> create_ipsec_mb_gcm_key(GcmKeyBytes key);

}  // namespace vuora
