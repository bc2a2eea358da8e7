# An end missed a renewed `--key-file` token from a fast clock

- **Found by:** an independent test of session control.
- **Symptom:** After a rolling restart, `end` and `weight` returned 200 and had no effect on such a session.
- **Cause:** The renewal copied the future issue time into the token's version, and gateways kept issue times only in memory.
- **Fix:** The renewal gives the token the table's version. A version from release 0.2.0 counts as an issue time.
- **Cost:** Since the [policy log](../policy-log.md), issue times are in memory again, so an `end` after a restart misses the original token.
  The test is an expected failure.
- **Test:** `test_end_after_a_restart_applies_to_an_offline_token_and_its_renewal` in `tests/process/test_policy_durability.py`.
