# An end missed a renewed `--key-file` token from a fast clock

- **Found by:** an independent test of session control.
- **Symptom:** After a rolling restart, `end` and `weight` returned 200 and had no effect on such a session.
- **Cause:** The renewal copied the future issue time into the token's version, and gateways kept issue times only in memory.
- **Fix:** The renewal gives the token the table's version. A version from release 0.2.0 counts as an issue time, and
  `IssueTimeLog` keeps issue times from the future across restarts.
- **Cost:** None.
- **Test:** `test_end_after_a_restart_applies_to_an_offline_token_and_its_renewal` in `tests/process/test_policy_durability.py`.
