# A rotation with a future time asked no end to renew

- **Found by:** an independent test of the operator's tools.
- **Symptom:** After one rotation on a fast clock, the next disconnected every session. `key list` showed a retirement time of tomorrow.
- **Cause:** Running time ended the overlap, but the renewal request and the list used only the wall time.
- **Fix:** Both use the earlier of the two.
- **Cost:** None.
- **Test:** `PolicyStoreTest.RequestsRenewalWithinTheOverlapOfRotationFromFastClock`.
