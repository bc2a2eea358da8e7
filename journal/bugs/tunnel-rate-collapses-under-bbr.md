# A tunnel's rate collapsed on a gateway host with BBR

- **Found by:** independent check of recorded requests, and independent test of the C API (as
  tunnel-expires-large-keyframes).
- **Symptom:** On a clean link, the target fell to about 1 Mbps every 10 to 12 s, and keyframes of 300 KB expired.
- **Cause:** Only outgoing sockets selected CUBIC. Accepted ones, which carry the tunnel, kept the host's default.
- **Fix:** The listener and each accepted socket select CUBIC, or Reno.
- **Cost:** CUBIC slows down more than BBR under random loss; see below.
- **Test:** `tests/process/test_path_faults.py`, `test_gateway_streams_use_unpaced_congestion_control`.
- **Failed attempt:** Selecting it only on the listener. A route's `congctl` overrides what an accepted socket inherits.

## That fix halved the rate of a lossy tunnel

- **Found by:** independent test of that fix.
- **Cause:** CUBIC takes each random loss for congestion.
- **Fix:** `TunnelCongestionControl` changes a tunnel to BBR after three retransmissions. It restarts BBR every 4 s, by selecting
  CUBIC and then BBR, so that the minimum round trip never expires and PROBE_RTT never starts.
- **Cost:** One `getsockopt` every 100 ms for each tunnel. A host without `tcp_bbr` stays with CUBIC, as it did in 0.2.0.
  A tunnel never returns to CUBIC.
- **Tests:** `test_lossy_tunnel_changes_to_bbr`, and `TunnelCongestionControlTest` for the restart.

Three real sessions for 45 s on 50 Mbps, with a round trip of 50 ms and 1% loss in each direction. One run each, at the same time.

| Gateway | Shown Mbps | Lost frames, of about 8,600 |
| --- | --- | --- |
| 0.2.0 on a host with BBR | 3.1, 3.6, 2.5 | 105 |
| CUBIC | 1.5, 1.5, 1.5 | 284 |
| Restarted BBR | 3.1, 4.3, 2.9 | 2 |

The rate is still far under the link's, probably because the rate controller takes the wait for each retransmission for a queue.
