# A rotation on a slow clock had no overlap

- **Found by:** an independent test of the operator's tools.
- **Symptom:** The earlier key retired at once, and every session was disconnected.
- **Cause:** The overlap counted from the time of the one clock that had stepped back.
- **Fix:** A rotation's time is at least that of the peers' clocks, and of the local clock without its backward steps.
- **Cost:** With a fast clock in the fleet, running time ends the overlap, and a restart of the whole fleet begins that count again.
- **Test:** `test_rotation_on_a_slow_clock_keeps_its_overlap` in `tests/process/test_policy_partitions.py`.
