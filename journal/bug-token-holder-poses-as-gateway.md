# A token's holder can pose as a gateway (open)

- **Found by** the review of the security design.
- **Symptom:** one who has a copy of a token, and intercepts its owner's connection, is accepted as a gateway. With a broker
  secret it gets no content.
- **Cause:** the token's PSK is the handshake's only credential, and it is symmetric.
- **Why today's tokens allow no fix:** an endpoint's only trusted input is its token, which has no public key. All that it
  can verify with the token, another holder can compute, or replay from its own connection to a true gateway.
- **Why no token allows one in a rolling upgrade:** a gateway of 0.2.0 uses only the PSK in its handshake, so the holder can imitate
  it exactly. An endpoint that refuses the holder therefore refuses every gateway that is not yet upgraded, or is rolled back.
- **Designs, not built:** both need a gateway's signature of the TLS exporter. A public key in a new token format cannot be parsed by release
  0.2.0. Its hash in place of the token's salt can, but a 0.2.0 gateway then refuses to renew the token.
- **Promises:** docs/security.md states this power of a token's holder, whereas a fix would break the promised upgrade and rollback.
- **Test, expected to fail:** `TlsTest.ClientRefusesServerThatHasOnlyItsToken`.
