# With etcd, the last running host confirmed a change alone

- **Found by:** an independent test of session control.
- **Symptom:** With its only peer stopped, a gateway returned 200 for a revocation that only its own disk and SQLite archive had.
  The loss of that disk undid it.
- **Cause:** A stopped gateway leaves etcd, so the other took itself for a fleet of one.
- **Fix:** `PolicyHolders` keeps the last peers on other hosts, in `policy/former_peers.v1`. While there is another host, a change
  needs one, or PostgreSQL. Gateways that share an SQLite archive or a peer host count as one host.
- **Cost:** Such a request returns 503, as with a static list. A fleet that shrinks to one host for good needs one `vuora policy
  accept`.
- **Test:** `test_last_host_in_etcd_does_not_pass_for_the_whole_fleet` in `tests/process/test_policy_durability.py`. Also
  `PolicyHoldersTest`.
