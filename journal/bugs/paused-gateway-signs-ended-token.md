# A gateway that resumed from a pause signed tokens without the changes that it had missed

- **Found by:** a review of the design.
- **Symptom:** A token that it issued after a confirmed `end` was refused as `session_ended`.
- **Cause:** It answered the waiting requests before its next reconciliation.
- **Fix:** After a pause of 0.9 s, token requests and `key list` wait for a reconciliation with up to eight peers.
- **Cost:** One thread. The wait is one peer call, or 1 s with a silent peer. Connections do not wait, and are checked again each second.
- **Test:** `test_gateway_that_resumes_from_a_pause_signs_no_token_without_the_changes_that_it_missed` in `tests/process/test_policy_partitions.py`.
