# A tunnel's rate collapsed on a gateway host with BBR

- **Found by:** independent check of recorded requests, and independent test of the C API (as
  tunnel-expires-large-keyframes).
- **Symptom:** On a clean link, the target fell to about 1 Mbps every 10 to 12 s, and keyframes of 300 KB expired.
- **Cause:** Only outgoing sockets selected CUBIC. Accepted ones, which carry the tunnel, kept the host's default.
- **Fix:** The listener and each accepted socket select CUBIC, or Reno.
- **Cost:** CUBIC slows down more than BBR under random loss.
- **Test:** `tests/process/test_path_faults.py`, `test_gateway_streams_use_unpaced_congestion_control`.
- **Failed attempt:** Selecting it only on the listener. A route's `congctl` overrides what an accepted socket inherits.
