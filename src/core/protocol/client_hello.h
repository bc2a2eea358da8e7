#pragma once

// Reads the cleartext start of a connection, as an observer without the cluster key can.

#include "core/protocol/token.h"

namespace vuora {

/// Views into a ClientHello record. A field that the record lacks is empty.
struct ClientHello {
  ByteView legacy_session_id;
  ByteView protocol_list;   // ALPN names, each after its length.
  ByteView token_identity;  // The first part of the PSK identity, from encode_identity.
  ByteView sealed_request;  // The second part, from DialCipher.

  [[nodiscard]] bool offers_protocol(std::string_view name) const;
};

/// Returns the size of the first TLS record of `stream` with its header, or nothing until that header is complete.
[[nodiscard]] std::optional<std::size_t> get_client_hello_size(ByteView stream);

/// Every field is empty unless `stream` starts with a complete ClientHello record.
[[nodiscard]] ClientHello parse_client_hello(ByteView stream);

/// Returns the unauthenticated claims in the PSK identity of the ClientHello that starts `stream`. Returns nothing if
/// the record is incomplete, malformed or has no such identity.
[[nodiscard]] std::optional<TokenClaims> read_client_hello_claims(ByteView stream);

}  // namespace vuora
