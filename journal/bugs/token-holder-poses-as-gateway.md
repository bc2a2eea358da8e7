# A token's holder can pose as a gateway (open)

- **Found by** the review of the security design.
- **Symptom:** one who has a copy of a token, and intercepts its owner's connection, is accepted as a gateway. With a broker
  secret it gets no content.
- **Cause:** the token's PSK is the handshake's only credential, and it is symmetric.
- **Why today's tokens allow no fix:** an endpoint's only trusted input is its token, which has no public key. All that it
  can verify with the token, another holder can compute, or replay from its own connection to a true gateway.
- **Why no token allows one in a rolling upgrade:** a gateway of 0.2.0 uses only the PSK in its handshake, so the holder can imitate
  it exactly. An endpoint that refuses the holder therefore refuses every gateway that is not yet upgraded, or is rolled back.
- **Attempts:** a fix needs a gateway's signature in the handshake, and its public key in the token. Two such tokens were tried on
  the programs of 0.2.0. With 32 appended bytes, its library fails to open the session. With a key's hash as the salt, the session
  runs, but its gateway answers the renewal with 403, against 200 with the original salt. The signature was therefore not built.
- **Promises:** docs/security.md states this power of a token's holder, whereas a fix would break the promised upgrade and rollback.
- **Test, expected to fail:** `TlsTest.ClientRefusesServerThatHasOnlyItsToken`.
