# A tunnel behind an MTU black hole blamed healthy gateways

- **Found by:** independent test of the changes to paths and rates.
- **Symptom:** The session reported `gateway_failed`, moved twice and had no picture for about 3 s, in 5 of 5 sessions.
- **Cause:** Only new connections use the small segment size, so the session failed over to a standby that stalled too.
- **Fix:** The client [replaces the primary's stream](tunnel-moves-on-own-outage.md), and then those of its standbys.
- **Cost:** A handshake for each standby.
- **Open:** A falling MTU stops the picture for 1.1 s at 20 ms one way, 1.8 s at 80 ms and 2.5 s at 150 ms.
  If UDP becomes blocked on such a path, it stops for 1.7, 4.1 and 4.8 s.
- **Test:** `StreamReplacementTest.TunnelResumesAtItsGatewayIfOnlyItsStreamStalls` and
  `StandbysGetNewStreamsAfterOnlyThePrimarysTunnelStalled`. The segment size itself is checked by
  `test_primary_and_standby_tunnels_get_small_segments_after_mtu_falls` in `tests/process/test_path_faults.py`.

## Distant tunnels

- **Symptom:** From 150 ms one way, frames were still `gateway_failed`: 77 and 148 in two real sessions at 250 ms.
- **Cause:** The new stream's handshake ends after the failure report is due, and until then the client cannot tell its stream's
  fault from its gateway's. Withholding the report would delay each distant tunnel's failover beyond promise 5's 2 s.
- **Fix:** The report is sent as before, and `OpenTunnel` follows it. The desktop then reports `connection_lost` if that gateway still
  answers it. A gateway that is silent towards both ends, or that resets the stream, is still `gateway_failed`.
- **Cost:** A cut between a gateway and only its tunnelled clients is `connection_lost` too. The session still moves, as
  `client_report` (`LateTunnelHandshakeTest.KnownBugStalledStreamMovesItsSession`). Both ends need this release.
- **Test:** `SlowTunnelHandshakeTest`. Of 16 real sessions at 150 and 250 ms, 13 had no `gateway_failed`. The other three also moved as
  `gateway_degraded`, on a host with a load average near 100, which probably caused that move and its 1, 1 and 100 such frames.
