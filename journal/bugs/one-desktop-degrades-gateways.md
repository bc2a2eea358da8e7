# One desktop's link degraded healthy gateways

- **Found by:** An independent test of the core.
- **Symptom:** 10% loss on one desktop made its gateways report `ingest_stalls`, and moved the other sessions.
- **Cause:** The means pooled all streams, and one heavy stream outweighed the rest.
- **Fix:** `TrimmedMean` leaves out the worst session, and the rest must show half of the threshold. A gateway with one
  active session probes its standbys for this. Other desktops are not told of a lone stalling stream.
- **Cost:** That desktop does not get the small keyframe budget of a degraded gateway. A gateway with a single stream
  still blames itself, because its own loss would give the same samples, and promise 5 needs that verdict.
- **Test:** `HealthMonitorTest.AttributesOneStreamsLossToItsDesktop` and `ReportsOneLossyStreamOnlyToItsOwnDesktop`.
  `DoesNotBlameItselfForTheLossOfItsOnlyDesktop` is expected to fail, as is
  `KnownBugTwoLossyDesktopsAmongFourDegradeTheirGateway`: the mean leaves out only one session.
