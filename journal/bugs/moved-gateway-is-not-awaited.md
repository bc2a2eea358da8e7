# A starting gateway did not wait for a peer that had left its host

- **Found by:** an independent review of the fixes to session control.
- **Symptom:** It served without that peer, which could have had the only copy of a revocation.
- **Cause:** The peer's old record in `/dev/shm` passed for its latest changes.
- **Fix:** A peer's reply identifies its record directory, and a serving gateway deletes the record of a peer that has another one.
- **Cost:** One `unlink` call for each reconciliation. The two must have had contact since the move.
- **Test:** `test_gateway_that_left_the_host_is_awaited_like_any_other` in `tests/process/test_policy_partitions.py`.
