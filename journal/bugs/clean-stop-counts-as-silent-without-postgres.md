# After a clean scale-in, an outage of PostgreSQL made the fleet refuse new sessions

**Found by.** Independent test of the partition fixes. It was a regression of [one of them](cut-off-gateway-keeps-admitting.md).

**How it showed.** Two of four hosts stopped cleanly and left the network at once. When PostgreSQL stopped later, the other two were `catching_up`.

**Cause.** A gateway with PostgreSQL did not announce its stop, because former peers had never counted as silent with a shared database.

**Fix.** Every gateway with etcd and a peer on another host announces its stop.

**Cost.** A stop with PostgreSQL calls the peers, which takes up to 2 s if some are silent. Gateways of 0.2.0 announce nothing, so they still count as silent if their host leaves at once.

**Test.** `test_late_postgres_outage_counts_silent_peers_but_not_a_cleanly_stopped_one`.
