# A gateway with a hung disk learned of no further change

- **Found by:** an independent test of session control.
- **Symptom:** With its file system frozen, a gateway issued tokens for a revoked session for as long as the freeze lasted.
- **Cause:** The threads that receive and pull changes also wrote the table.
- **Fix:** A `CoalescedTask` does all writes. A push waits for it for 1 s and a request for 10 s, and neither waits for a write
  that has already taken that long.
- **Cost:** One thread.
- **Test:** `test_gateway_with_a_blocked_disk_applies_changes` in `tests/process/test_policy_durability.py`. Also
  `CoalescedTaskTest`.
