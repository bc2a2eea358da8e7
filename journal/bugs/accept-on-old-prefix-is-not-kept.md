# A new fleet on an old etcd prefix needed `policy accept` after each restart

- **Found by:** an independent test of the operator's tools.
- **Symptom:** Until its first policy change, it waited again for the old fleet's gateways.
- **Cause:** Only a gateway whose table had an entry rewrote etcd's `policy_holders`.
- **Fix:** One with a current, empty table empties that list.
- **Cost:** None.
- **Test:** `test_acceptance_of_an_empty_table_outlasts_a_restart` in `tests/process/test_policy_partitions.py`.
