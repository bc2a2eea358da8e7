# A gateway without sessions kept its last stall and uplink figures

- **Found by:** independent test of status and metrics.
- **Symptom:** `stall_percent` stayed at 81, and VuoraUplinkReduced fired after the repair.
- **Cause:** only a published load updates them, and an empty shard published none.
- **Fix:** the last shard to become empty publishes empty loads until the figures have recovered.
- **Cost:** none.
- **Tests:** `ReportedStatusTest.StallFractionReturnsToZeroWithoutSessions`.
