# During a change of `archive`, a minority kept admitting

- **Found by:** an independent test of the operator's tools, as a lead from the code.
- **Symptom:** A gateway on PostgreSQL kept serving beside two silent peers that used another archive, and so could confirm a revocation without it.
- **Cause:** Each reconciliation with PostgreSQL counted as having the fleet's changes.
- **Fix:** It counts only if at most one peer that does not answer [may use another archive](bug-previous-archive-undoes-revocation.md).
- **Cost:** One more connection for each poll of an isolated gateway. If half of the hosts lose power before they first write to a new or
  wiped database, new sessions need `vuora policy accept`, as without PostgreSQL.
- **Limit:** Peers that have left etcd do not count as silent for a gateway on PostgreSQL. So a minority that keeps etcd still admits.
- **Test:** `test_minority_admits_only_with_a_database_that_the_silent_peers_use`.
