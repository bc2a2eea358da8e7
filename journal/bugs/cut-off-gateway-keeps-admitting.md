# Four kinds of partition left a gateway admitting revoked tokens

**Found by.** Independent test of the operator's tools.

**How it showed.** 30 s after a confirmed revocation, the gateway that was cut off streamed the session and renewed its token.

| Trigger | Cause | Fix |
| --- | --- | --- |
| A minority keeps etcd and loses PostgreSQL. | Peers that had left etcd were exempt with a shared database, even an unreachable one. | The exemption needs the last read to have succeeded. |
| A gateway loses etcd, PostgreSQL and its only running peer. | Isolation needed two silent peers, but the last registered gateway confirms a change with PostgreSQL alone. | One suffices in that state. |
| A blackhole or prohibit route. | `connect` gives `EINVAL` or `EACCES`, which counted as a stopped peer. | They count as a missing route. |
| An ICMP error at a peer's IPv4 address, and a reset at its unused IPv6 one. | The reset took precedence. | The error of the address that last answered does. |

**Cost.** A gateway refuses new sessions until `vuora policy accept` if PostgreSQL is down after at least half of the hosts have fallen silent. So does the
survivor of two if it loses etcd and PostgreSQL with its peer.

**Limits.** The same test found that a peer counts as stopped if it shares no key of `key_file`. That was left, because it equals another fleet's gateway at a
reused address, and the first gateway that loads a new key file would stop serving. A gateway that has lost etcd also misses changes once all of its
peers have been replaced, unless it shares PostgreSQL with them. No fix was tried for either, and both have an expected failure in `test_policy_partitions.py`.

**Test.** `test_minority_that_keeps_etcd_admits_only_with_a_database_that_the_former_peers_use`,
`test_gateway_without_etcd_and_postgres_does_not_admit_beside_one_silent_peer`, `test_peers_without_a_route_count_as_silent` and
`test_reset_at_another_address_does_not_hide_that_a_peer_is_unreachable`.
