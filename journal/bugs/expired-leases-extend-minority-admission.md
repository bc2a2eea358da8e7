# A minority with etcd admitted revoked tokens for 12 to 17 s

- **Found by:** an independent test of the policy fixes.
- **Symptom:** The only gateway that reached etcd kept admitting long after the documented 5 s.
- **Cause:** A peer whose lease had ended counted as answering until three probes had timed out.
- **Fix:** A census calls the unregistered peers too, and counts only their answers.
- **Cost:** One more call for each such peer in a census.
- **Test:** `test_peers_whose_leases_end_do_not_count_as_answering` in `tests/process/test_policy_partitions.py`.
