# A backward step revived a key whose overlap ended during downtime

- **Found by:** an independent test of session control.
- **Symptom:** The key was listed as retired, and accepted again after a step of -1 minute.
- **Cause:** No end of an overlap before the process's start was recorded, so that a start with a fast clock would retire no key
  for good.
- **Fix:** `PolicyClock` saves the wall clock's offset with the boot id, so a restart does not hide a forward step. A synchronized
  gateway records the end unless that offset or its peers' clocks contradict it.
- **Cost:** A lone gateway whose host boots with a clock beyond the overlap's end retires the earlier keys for good.
- **Test:** `test_overlap_ends_for_good_during_downtime_but_not_by_a_step` in `tests/process/test_policy_durability.py`.
