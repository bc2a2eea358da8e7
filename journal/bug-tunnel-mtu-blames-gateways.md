# A tunnel behind an MTU black hole blamed healthy gateways

- **Found by:** independent test of the changes to paths and rates.
- **Symptom:** The session reported `gateway_failed`, moved twice and had no picture for about 3 s, in 5 of 5 sessions.
- **Cause:** Only new connections use the small segment size, so the session failed over to a standby that stalled too.
- **Fix:** The client [replaces the primary's stream](bug-tunnel-moves-on-own-outage.md), and then those of its standbys.
- **Cost:** A handshake for each standby. Above a round trip of about 250 ms, the first new stream comes too late to prevent a move.
- **Test:** `StreamReplacementTest.TunnelResumesAtItsGatewayIfOnlyItsStreamStalls` and
  `StandbysGetNewStreamsAfterOnlyThePrimarysTunnelStalled`. The segment size itself is checked by
  `test_primary_and_standby_tunnels_get_small_segments_after_mtu_falls` in `tests/process/test_path_faults.py`.
