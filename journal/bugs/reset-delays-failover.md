# A partition that began with a reset took up to 2.5 s to resume

- **Found by:** An independent test of the endpoint fixes. No release has the bug.
- **Symptom:** At 120 ms one way and more, the picture paused for over 2 s although the standby worked.
- **Cause:** The client withheld its failure report for a whole connection setup, even if its new dial had no answer.
- **Fix:** The handshake has its own deadline of 0.3 s and three round trips, and at least 0.5 s.
- **Cost:** Such a failover is still slower than in 0.2.0 by that time. A handshake that misses it moves the session.
- **Test:** `StreamReplacementTest.LeavesGatewayThatIsUnreachableAfterReset`.
