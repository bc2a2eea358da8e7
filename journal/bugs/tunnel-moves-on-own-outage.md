# An outage of a tunnelled client's link moved its session

- **Found by:** independent test of the C API.
- **Symptom:** 13 of 16 outages of 1.6 s or more moved the session, and their frames were lost as `gateway_failed`. A NAT's reset
  of the primary's stream had the same result.
- **Cause:** The client took a failed stream for a failed gateway. After an outage, another gateway answers while the
  primary's stream is still in TCP's back-off.
- **Fix:** `StreamReplacer` dials the primary again, and withholds the failure report while that can succeed. The desktop waits
  four more round trips for a client that has left its primary without a report. None of 32 outages moved the session.
- **Cost:** A tunnel that stalls for 0.5 s costs a handshake, and one that stalls for 0.8 s a keyframe. A gateway that completes
  handshakes but serves no client is left up to 0.5 s and six round trips later.
- **Test:** `StreamReplacementTest.TunnelResumesAtItsGatewayAfterOutageDespiteBackoff` and `ReconnectsToItsGatewayAfterNatReset`.
