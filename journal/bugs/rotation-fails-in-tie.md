# A confirmed rotation returned 503 while half of the fleet was silent

- **Found by:** an independent test of the policy fixes.
- **Symptom:** Each repetition of the request made another key.
- **Cause:** The response came from `list_keys`, which throws on a gateway that does not admit.
- **Fix:** The response is built without that check.
- **Cost:** None.
- **Test:** `test_side_without_a_majority_does_not_admit_and_a_minority_confirms_nothing` in `tests/process/test_policy_partitions.py`.
