# During a change of `archive`, a minority kept admitting

- **Found by:** an independent test of the operator's tools, as a lead from the code.
- **Symptom:** A gateway on PostgreSQL kept serving beside two silent peers that used another archive, and so could confirm a revocation without it.
- **Cause:** Each reconciliation with PostgreSQL counted as having the fleet's changes.
- **Fix:** It counts only if at most one peer that does not answer [may use another archive](previous-archive-undoes-revocation.md).
- **Cost:** One more connection for each poll of an isolated gateway. If half of the hosts lose power before they first write to a new or
  wiped database, new sessions need `vuora policy accept`, as without PostgreSQL.
- **Test:** `test_minority_admits_only_with_a_database_that_the_silent_peers_use`.

## With etcd

- **Symptom:** The minority admitted again once the silent peers' leases had ended.
- **Cause:** Peers that had left etcd never counted as silent for a gateway on PostgreSQL.
- **Fix:** They count while the last read of the database showed that two missing gateways do not use it. A departure makes the next read due.
- **Cost:** One more connection for each reconciliation while a departed peer is silent, and the same `vuora policy accept` as above.
- **Limit:** If the database is unreachable from before the partition, departed peers still do not count, so that an outage of it refuses no session.
- **Test:** `test_minority_that_keeps_etcd_admits_only_with_a_database_that_the_former_peers_use`.
