# An end that resumed from system suspend displaced its successor

- **Found by:** An independent test of the C API.
- **Symptom:** The successor closed as `replaced`, and the resumed end got no picture.
- **Cause:** `Hello::instance_age` came from CLOCK_MONOTONIC, which omits a suspend.
- **Fix:** The age includes the difference to CLOCK_BOOTTIME. A desktop also detaches every client that it has seen
  replaced, whatever its age. A host that hides a pause from both clocks can still displace the successor, but then both
  close as `replaced`, and nothing hangs.
- **Cost:** None.
- **Test:** `SessionLifecycleTest.SuspensionCountsTowardsTheAgeOfAnInstance`.
- **Rejected:** The wall clock: a forward step would make a new instance lose to an old one.
