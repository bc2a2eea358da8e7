# A gateway's pause gave a tunnelled client small segments for good

- **Found by:** independent test of the C API.
- **Symptom:** After a pause of 2 s, every new stream had an MSS of 536, and video at 0.3% loss fell from 4.6 to 1.7 Mbps.
- **Cause:** A paused gateway's kernel acknowledges requests without an answer, which also is the sign of an MTU black hole. So
  does a stream of which only one direction has left its back-off after an outage.
- **Fix:** The suspicion applies only to new streams to the same address, and lasts only if one of those opens while the old one
  is still stalled. A stall with a gap in the acknowledgments is not suspect.
- **Cost:** None.
- **Test:** `tests/process/test_path_faults.py`, `test_tunnels_keep_full_segments_after_gateway_pauses`.
