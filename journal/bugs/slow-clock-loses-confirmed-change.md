# A gateway with a slow clock confirmed changes that had no effect

- **Found by:** an independent test of session control.
- **Symptom:** A gateway that had missed a weight change and a rotation confirmed later ones, which the earlier ones overrode.
- **Cause:** An entry's time followed only the entries of the local table.
- **Fix:** Each peer answers a push with the time that follows its own entries, and the request returns once the raised entry is
  on two disks. If two or more peers do not answer, the entry also follows the archive's entries and the peers' last known clocks.
  A read before the write was rejected, because a silent gateway would double each request's time.
- **Cost:** One more call for each change. [Another fix](earlier-change-overrides-later.md) covers clocks with no valid reading.
- **Test:** `test_change_from_a_slow_clock_follows_one_that_its_gateway_missed` in `tests/process/test_policy_durability.py`.
