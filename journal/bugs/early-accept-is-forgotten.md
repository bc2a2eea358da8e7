# An early `policy accept` was undone

- **Found by:** an independent test of the operator's tools.
- **Symptom:** A gateway that was accepted in its first 4 s was `catching_up` again 3 s later.
- **Cause:** The acceptance was cleared whenever the isolation timeout had not yet elapsed.
- **Fix:** Only a majority's answers clear it.
- **Cost:** None.
- **Test:** `test_acceptance_that_precedes_the_isolation_lasts` in `tests/process/test_policy_partitions.py`.
