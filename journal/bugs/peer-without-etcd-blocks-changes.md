# A peer without etcd could not confirm a change

- **Found by:** an independent test of the operator's tools.
- **Symptom:** The last gateway in etcd answered 503 to every change, although its peer had stored them.
- **Cause:** Only registered members counted as the second disk.
- **Fix:** Every peer that the broadcast includes counts.
- **Cost:** None.
- **Test:** `test_peer_that_has_lost_etcd_confirms_a_change` in `tests/process/test_policy_partitions.py`.
