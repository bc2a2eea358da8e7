# The last host in etcd started alone, without a confirmed revocation

- **Found by:** an independent test of the operator's tools.
- **Symptom:** Two gateways that had lost etcd confirmed a revocation after the third had stopped. The third then streamed that session.
- **Cause:** A peer that left etcd counted as stopped.
- **Fix:** The saved list of peers includes two or more that still answer, or that were silent and no minority. With SQLite, silent
  ones also count against a running gateway's [majority](isolated-gateway-admits-revoked-token.md).
- **Cost:** With etcd and SQLite, as with a static list, new sessions need `vuora policy accept` once half of the hosts have lost power, and are not replaced.
- **Test:** `test_last_registered_host_waits_for_peers_that_may_still_run` in `tests/process/test_policy_partitions.py`.
