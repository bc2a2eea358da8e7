#pragma once

// The primitives that the core takes from a cryptographic library, besides GcmKey and KeyPair. The files named
// *_openssl.cc implement all of them, and web/wasm/crypto_bearssl.cc does so for the browser.

#include "core/protocol/aead.h"

namespace vuora {

[[nodiscard]] Secret compute_sha256(ByteView input);
/// The running time does not depend on the bytes.
[[nodiscard]] bool are_secrets_equal(const Secret& first, const Secret& second);
/// Overwrites `secret` with a write that the compiler cannot remove.
void erase_secret(Secret& secret);

}  // namespace vuora
