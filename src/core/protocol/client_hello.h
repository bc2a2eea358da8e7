#pragma once

// Reads the token's claims from the cleartext start of a connection, as an observer without the cluster key can.

#include "core/protocol/token.h"

namespace vuora {

/// Returns the size of the first TLS record of `stream` with its header, or nothing until that header is complete.
[[nodiscard]] std::optional<std::size_t> get_client_hello_size(ByteView stream);

/// Returns the unauthenticated claims in the PSK identity of the ClientHello that starts `stream`. Returns nothing if
/// the record is incomplete, malformed or has no such identity.
[[nodiscard]] std::optional<TokenClaims> read_client_hello_claims(ByteView stream);

}  // namespace vuora
