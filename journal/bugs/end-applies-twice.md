# One `end` also closed the next session with its id

- **Found by:** an independent test of the fixes to session control.
- **Symptom:** A session that started after the close, while the request waited for a silent gateway, closed as `session_ended`.
- **Cause:** That of [the returning rotation](earlier-rotation-returns.md).
- **Fix:** That of [the returning rotation](earlier-rotation-returns.md).
- **Cost:** That of [the returning rotation](earlier-rotation-returns.md).
- **Test:** `test_pending_change_does_not_pass_the_changes_and_tokens_that_follow_its_effect` in
  `tests/process/test_policy_durability.py`.
