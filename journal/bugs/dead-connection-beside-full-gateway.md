# A client kept a dead connection for 10 s beside a full or draining gateway

**Found by.** Independent test that checked its record of a fleet under faults

**How it showed.** After a change of the client's address, the picture froze for 12 s and input was lost, if the only other gateway was full or
draining. Without that gateway, the session resumed in 2 s.

**Cause.** A client dials a stalled connection's gateway again only if no connection works, and one that could never be activated counted as working.

**Fix.** Only the desktop's candidates count, if it has any. A [replaced address](address-change-blames-gateway.md) is also detected directly.

**Cost.** Such a client repeats its dials to a silent gateway, as in a fleet of one.

**Test.** `GatewaySearchTest.ClientRedialsItsPrimaryIfTheOtherGatewayCannotTakeTheSession`
