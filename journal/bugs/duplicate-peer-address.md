# Another gateway answered a call in the name of the intended one

- **Found by:** independent tests of session control (`duplicate-peer-address`) and of the operator's tools
  (`reused-address-answers-for-other-id`).
- **Symptom:** with a repeated `peer_address`, a gateway counted itself as its dead peer, and confirmed a revocation
  that only one disk had. A new gateway on a stopped one's address answered `vuora ledger` for it, with zero totals and
  exit code 0.
- **Cause:** neither a peer request nor its reply named a gateway.
- **Fix:** the caller names the intended gateway in the handshake's claims, and any other gateway refuses the call
  before it runs. The reply names its sender. Release 0.2.0 does neither, so its id is read from its status summary.
- **Cost:** each call to a gateway of release 0.2.0 takes a second call, as does the start of a drain.
- **Tests:** `PeerChannelTest.RefusesACallForAnotherGateway` and `VerifiesTheIdOfRelease020`.
