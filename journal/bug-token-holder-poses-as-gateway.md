# A token's holder can pose as a gateway (open)

- **Found by** the review of the security design.
- **Symptom:** one who has a copy of a token, and intercepts its owner's connection, is accepted as a gateway. With a broker
  secret it gets no content.
- **Cause:** the token's PSK is the handshake's only credential, and it is symmetric.
- **Why today's tokens allow no fix:** an endpoint's only trusted input is its token, which has no public key. All that it
  can verify with the token, another holder can compute, or replay from its own connection to a true gateway.
- **A fix exists, and was not tried:** a new token format with a public key derived from the cluster key, and a gateway's signature
  of the TLS exporter. Endpoints of 0.2.0 could not parse such tokens, and gateways of 0.2.0 do not sign, so it needs a staged upgrade.
- **Test, expected to fail:** `TlsTest.ClientRefusesServerThatHasOnlyItsToken`.
