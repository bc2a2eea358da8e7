# A wiped archive took over 80 s to refill

- **Found by:** independent tests of the ledger's storage and of the operator's tools.
- **Symptom:** 546 log files took 102 s.
- **Cause:** The gateway waited up to a second after each 8 files.
- **Fix:** It waits up to 50 ms.
- **Cost:** More database connections during a refill. The wipe may still be noticed only after 78 s, and the upload's own
  time comes on top.
- **Test:** `ReplicatorTest.RefillsAWipedArchiveWithAMonthOfSegmentsWithinSeconds`.
