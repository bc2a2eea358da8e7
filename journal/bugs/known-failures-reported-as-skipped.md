# Known failures were reported as skipped or tolerated

- **Found by:** A review of the tests.
- **Symptom:** 33 seeds that break a promise were reported as skipped. One process test passed whether or not `picture_age` held.
- **Cause:** The seeds' test ended with `GTEST_SKIP`, and `tolerated_clause` was compared as a subset.
- **Fix:** Both are expected failures, which fail if a listed clause holds or another one breaks. The process test breaks
  `picture_age` only with 60 sessions, so its other two cases require every clause.
- **Cost:** None. The promises that these cases break are not fixed by this.
- **Tests:** `FaultSeedTest.KeepsEveryPromise` and `test_sessions_stay_when_every_gateway_loses_on_ingest`.
