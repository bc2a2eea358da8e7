#pragma once

#include "core/protocol/admission.h"
#include "core/protocol/aead.h"

namespace vuora {

/// Random for each dial.
using DialNonce = std::array<std::uint8_t, 16>;

/// Seals the DialRequest and the DialRefusal of one dial with a key derived from the token's, which needs no key
/// exchange. The request ends the PSK identity of the ClientHello. The refusal is the cookie of a HelloRetryRequest.
class DialCipher {
 public:
  DialCipher(const Secret& pre_shared_key, const DialNonce& nonce);

  /// Returns the nonce that starts ClientHello::sealed_request, or zeros if that is too short.
  [[nodiscard]] static DialNonce read_nonce(ByteView sealed_request);

  /// Returns the PSK identity. Call it at most once.
  [[nodiscard]] ByteVector append_request(ByteVector token_identity, DialRequest request);
  [[nodiscard]] std::optional<DialRequest> open_request(ByteView sealed_request);

  /// Returns a TLS record. `random_value` keeps the answers to a replayed ClientHello from sharing a nonce.
  [[nodiscard]] ByteVector seal_refusal(const DialRefusal& refusal, ByteView legacy_session_id,
                                        std::uint64_t random_value);
  /// Returns nothing unless `record` is an authentic refusal of this dial. Limits its delay to kMaxRetryDelay.
  [[nodiscard]] std::optional<DialRefusal> open_refusal(ByteView record);

 private:
  DialNonce nonce_;
  AeadCipher cipher_;
};

}  // namespace vuora
