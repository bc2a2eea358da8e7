# `policy accept` covered a later partition

- **Found by:** an independent test of the policy fixes.
- **Symptom:** After three of six hosts were accepted as gone, one of the others admitted revoked tokens in a partition.
- **Cause:** The acceptance was a flag that only a majority reset.
- **Fix:** It is a set of gateway ids: those that are silent in the next census. Peers adopt the ids that are silent for them too. An answer removes an id.
- **Cost:** None.
- **Test:** `test_acceptance_does_not_cover_a_later_partition` in `tests/process/test_policy_partitions.py`.
