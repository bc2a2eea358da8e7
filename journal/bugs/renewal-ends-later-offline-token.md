# A renewal made an earlier `end` apply to a later `--key-file` token

- **Found by:** an independent test of the fixes to session control.
- **Symptom:** A gateway that had missed the end renewed the token, and the fleet refused the result as `session_ended`.
- **Cause:** The fix for [tokens from a fast clock](end-misses-renewed-offline-token.md) replaced the token's issue time
  with the local table's version.
- **Fix:** The renewed token keeps the time, limited to the present or to the session's last known change.
- **Cost:** A later change from a slow clock applies to the renewed token only if an answering gateway has seen or renewed it.
- **Test:** `test_renewal_on_a_gateway_that_missed_an_end_keeps_the_order_of_offline_tokens` in
  `tests/process/test_policy_durability.py`.
