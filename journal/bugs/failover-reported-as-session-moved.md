# A failover's lost frames were reported as a planned move

- **Found by:** The fault search, seed 417298.
- **Symptom:** A session left a partitioned gateway, which reported the frames in its queue as `session_moved`.
- **Cause:** The ends close with `session_moved` whatever the move's cause, and the gateway copied that. An earlier fix, which
  reported `gateway_failed`, had been removed.
- **Fix:** The reason is `session_moved` only if the gateway is draining or degraded, or has requested the move. Otherwise it is
  `connection_lost`, which is true wherever the failure was.
- **Cost:** None known.
- **Test:** `Regression/FaultSeedTest.KeepsEveryPromise/417298`.
