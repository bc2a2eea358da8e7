# A change that got 503 overrode its confirmed repetition

- **Found by:** an independent test of the operator's tools.
- **Symptom:** With one fast clock in the fleet, a cut-off gateway's unconfirmed `end` later closed the next session with that id.
- **Cause:** A change without a quorum got the fastest clock's time, and its repetition with a quorum did not.
- **Fix:** A change gets that time if any peer is missing, unless none answers.
- **Cost:** While a gateway is down, an `end` also refuses the `--key-file` tokens that are signed within the fastest clock's lead.
- **Test:** `test_change_that_got_503_on_a_fast_clock_does_not_override_its_repetition` in `tests/process/test_policy_partitions.py`.
