# A gateway whose peers had left etcd admitted a revoked token for up to a minute

**Found by.** Independent test of the partition fixes.

**How it showed.** A gateway kept etcd and PostgreSQL, and its two peers only PostgreSQL. 25 s after they confirmed a revocation, it streamed the session.
It noticed a loss of PostgreSQL equally late.

**Cause.** It read the archive when the set of silent former peers changed, and then only once a minute.

**Fix.** It polls the archive while any former peer on another host is silent and not accepted.

**Cost.** After a host is lost, the fleet opens up to four PostgreSQL connections a second until it has its former size again.

**Test.** `test_late_postgres_outage_counts_silent_peers_but_not_a_cleanly_stopped_one`.
