#pragma once

// The database's copy of the policy holds rotated keys, so it is encrypted with the keys of the key file.

#include "core/protocol/token.h"

namespace vuora {

/// Any one of `keys` opens the result.
[[nodiscard]] ByteVector seal_row(std::span<const ClusterKey> keys, ByteView plaintext);
/// These two return nothing if `sealed` is damaged, or needs another key.
[[nodiscard]] std::optional<ByteVector> open_row(std::span<const ClusterKey> keys, ByteView sealed);
[[nodiscard]] std::optional<ByteVector> open_ciphertext(const Secret& secret, std::uint64_t sequence, ByteView sealed);

}  // namespace vuora
