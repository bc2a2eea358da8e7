# Other sessions paid for one session's messages

- **Found by:** An independent test of the core.
- **Symptom:** On a full uplink, a session with a fast cursor and audio got 26% over its share, and the others 17% under
  theirs.
- **Cause:** All messages were subtracted from the uplink before it was divided.
- **Fix:** A desktop's messages are part of its session's demand, and are subtracted from that session's target and
  forecast. Only the gateway's own echoes and probes, and messages beyond three quarters of a share, come off the whole
  uplink.
- **Cost:** Audio is never dropped for a share, so it can exceed a share of under 1.3 Mbps.
- **Test:** `VideoFlowTest.SessionPaysForItsOwnMessages` and `MaxMinTest.ReservesOnlyTheMessagesBeyondTheirFlowsShare`.
- **Failed attempts:** Charging the echoes to their sessions too changed every run, and raised the light p99 of
  `PacingRateTest.FollowsUplinkThatHalvesAndRecovers` to 6.2 ms.
  Charging messages of under 50 kbit/s gained nothing, and changed every run with a slow cursor. Regression seed 41001343
  then missed `fair_share` by 0.8 points in a stall, with almost the same bytes on the wire, so that seed is marginal.
