# One connection for a gateway's uploads

Every upload, urgent record and progress report opened its own PostgreSQL connection: a fork, TLS, SCRAM and a read of the schema. A closed connection requests an upload within
a second, so in a storm of closed connections 40 gateways cost the database 1 to 1.7 cores.

| Option | Verdict |
| --- | --- |
| A connection for each task | Four for each gateway exceed the default `max_connections` of 100 at 25 gateways. |
| One connection, held for a whole round of the replicator | A round also reads the disk. A hung disk would block the bypass, which exists for that case. |
| One connection, always kept | At 120 gateways, the last 20 and every query would be refused for good. |
| One connection, locked for each call, and kept only while the server has 40% of its slots free | Chosen. It needs no knowledge of the fleet's size, and works behind PgBouncer. |

A gateway that may not keep its connection opens at most one every 4 s, with a burst of four. The wait makes its batches larger. It also delays that gateway's urgent uploads, and
their copies to peers, by up to 4 s during a storm. Raise `max_connections` to twice the fleet's size to avoid that.

A kept connection can be stale after a restart, a failover or a wipe. Every call is idempotent, so one that fails within a second is repeated on a new connection, which also
creates missing tables. SQLite still opens its file for each call, because an open handle would write to a file that has been replaced.

With three gateways and 51 sessions that each opened and closed within 10 s, the database counted no new connection.

## Uploads that waited for each other

In a fleet of 120, 80 gateways logged that an idle archive had not answered in 30 s. With 12 gateways and 3,000 sessions on VMs 5 ms apart,
8 of 11 could not upload within the 3 s of their stop. `pg_stat_activity` showed one transaction running and 9 to 11 waiting for it, on `transactionid`.

A closed record is uploaded by its gateway and by two peers, which changed every 5 s. So any two batches of 4,096 entries shared a row, and each held
its locks for about 150 round trips. The whole fleet uploaded one batch at a time.

| Change | Gateways that ran out of time at their stop, one run each |
| --- | --- |
| A gateway keeps its peers, and a batch has at most 64 of their records | 10 of 11: a gateway's own closed records still made long transactions |
| A batch has at most 128 recent entries other than the gateway's own live ones | 23 of 45, where the row above had 33 of 45. At full size, nearly all |

During a full-size run, no gateway of 120 now logs the timeout of 30 s, where 80 did. With 480 gateways none did in one run and 19 in another, whose
database shared a saturated host. A stop of the whole fleet still queues on the row locks, and leaves the rest in the logs for the next start. One transaction
for each owner of the records would end that, but a batch must commit together with its watermark.

Segments older than two hours keep their large batches, so that a wiped archive refills as fast as before.

## Rules of the connection

A gateway tries the last
known primary first, gives up a host that acknowledges nothing for 5 s, and cancels a statement that times out.
A gateway keeps one connection for its uploads if at most 60% of `max_connections` are in use when it connects. Otherwise it connects for each upload,
on average every 4 s at most. PgBouncer works in session and transaction mode. Each write commits synchronously, even where `synchronous_commit` is off.
