# A key survived a later rotation with `overlap_s` 0

- **Found by:** an independent test of the fixes to session control.
- **Symptom:** While one rotation waited for a paused gateway, a second one returned 200. The first one's key stayed valid.
- **Cause:** The fix for [slow clocks](slow-clock-loses-confirmed-change.md) raised the time of an entry that was already in
  force, so the entry passed the changes and tokens that followed it.
- **Fix:** An end, a weight change or a rotation is first proposed to the peers, and takes effect with the time from their
  answers. After 100 ms, answers from all but one suffice, because two gateways have each confirmed change. A peer that timed
  out gets no push, so the request waits for one timeout. A push still raises an end or a weight change above a `--key-file`
  token that only a late peer has seen, unless a later change has replaced the entry.
- **Cost:** These changes take effect one call later: 0.1 s with one silent gateway, and about 1 s with more, plus up to 1 s for
  the archive. Revocations do not wait. A `--key-file` token that is signed before an `end` returns can still be ended, as in
  release 0.2.0.
- **Test:** `test_pending_change_does_not_pass_the_changes_and_tokens_that_follow_its_effect` in
  `tests/process/test_policy_durability.py`.
