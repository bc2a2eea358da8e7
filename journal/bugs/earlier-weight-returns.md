# An earlier weight overrode a later one

- **Found by:** an independent test of the fixes to session control.
- **Symptom:** Weight 3 was in force while its request waited for a paused gateway. Weight 7 then returned 200, and the fleet
  kept 3.
- **Cause:** That of [the returning rotation](earlier-rotation-returns.md).
- **Fix:** That of [the returning rotation](earlier-rotation-returns.md).
- **Cost:** That of [the returning rotation](earlier-rotation-returns.md).
- **Test:** `test_pending_change_does_not_pass_the_changes_and_tokens_that_follow_its_effect` in
  `tests/process/test_policy_durability.py`.
