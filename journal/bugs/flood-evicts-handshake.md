# Stalled connections evict a valid handshake

- **Found by** the review of robustness.
- **Symptom:** more than 2,048 connections within a client's round trip closed its handshake.
- **Cause:** a full listener closed the oldest pending handshake, whoever had filled it.
- **Fix:** it closes the oldest of the source that has the most. The source is the session once the ClientHello's binder is
  verified, and before that the IPv4 address or IPv6 /64. Ties go against unverified sources. Nothing is refused below the
  limit, so an office behind one address is unaffected.
- **Cost:** three tree nodes for each pending handshake.
- **Remains:** a flood from the client's own address, or from 2,048 addresses, can evict a connection between its accept and
  its ClientHello. An observer that replays a session's ClientHello competes with that session's handshake. In both cases the
  listener has the same input from the flood as from the client, so no order of eviction can prefer the client.
- **Tests:** `TlsTest.StalledHandshakesWithinOneRoundTripDoNotEvictVerifiedHandshake` and `HandshakeEvictionOrderTest`.
