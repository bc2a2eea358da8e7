# A client's pause hid a fall of its tunnel's MTU

- **Found by:** the test of tunnels after an MTU fall, run while all its processes were stopped at random times.
- **Symptom:** If a tunnelled client paused for half a second just after the MTU fell, its new stream had full segments and stalled
  too. The picture stopped for another second.
- **Cause:** A paused client sends nothing, so it gets no acknowledgment. That gap counted as an outage, which
  [rules out a black hole](paused-gateway-shrinks-tunnel-segments.md).
- **Fix:** A gap counts only while a segment is unacknowledged.
- **Cost:** One system call for each tunnelled datagram during such a gap.
- **Test:** `test_first_new_tunnel_has_small_segments_although_the_client_paused_after_mtu_fell` in `tests/process/test_path_faults.py`.
