# Queries read the archive alone

Up to 779f3ced, a query merged the archive with every gateway's log and with any archive of its own. Entries are cumulative, so no store could apply a filter alone, and the query ran in three
rounds with a fourth for interleaved histories. That caused 18 recorded bugs. Once all gateways share one archive, the logs only hold what is not uploaded yet.

| Option | Verdict |
| --- | --- |
| Read the archive, and fail for any range that is not uploaded yet | Every query without `--to` would fail while a session runs, and so would `vuora status --session`. |
| Read the archive, and let it lag | The released docs promise a current result. |
| Gateways poll a table of requests | A reader would need write access, and 1,000 gateways a connection each. |
| Ask each gateway to upload, and then read the archive | Chosen. A range that the gateways' progress already covers needs no call. |

**Receipts.** A reply alone would not show that the gateway wrote to the database that the query reads: it may be changing its archive, or the query may read a standby. Returning the
gateway's watermarks misses the open connections, which bypass the log. So the gateway writes a counter after its upload, and the query must find it.

**Budget.** Concurrent requests share one upload. A gateway then rests for three times its duration, up to a second, and a query calls 24 gateways at once.

**Which gateways.** The configured list is not enough: removing a lost host from it made its gap vanish. Every gateway that has a row in `ledger_progress` now counts until it is retired.

## Minutes that were lost with a host

The endpoints' copies restore a lost host's totals, but not its minutes. All of that traffic counted in the minute of the handover, so a range that ended before it was short, with exit code 0.

- A missing minute is not enough evidence. A paused gateway and a stepped clock also skip minutes, and a tail of 100 ms may be handed over days later. Failing for those would be permanent. So the
  entry before the boundary must be `live`, and the next must be another host's copy, or have more seconds of activity than fit after the boundary.
- A present minute is not enough either, because its entry may be from the connection's start or from a query. Format 4 marks the entry that ends a minute.
- A connection whose entries are all lost begins, in the archive, at its handover, so an earlier range would not even select it. The writer adds an empty entry at the start that its seconds imply.
  Real entries outrank that if they arrive.

The rows of `--history` inside a range are not checked, only its two ends. A standby counts no seconds, so its lost heartbeats are noticed only through another host's copy.

## What was given up

- `vuora status --session` has no history while the archive is down. It showed the last hour of the logs before, and already exited with 3.
- While a fleet changes its archive, queries fail until every gateway has moved. They already failed until the copy.
- `--archive` without a time range checks no progress, so that the archive of a finished run stays readable. Its `record` column shows what is open or may lack its tail.
- The restricted role stays, because the operations page of 0.3.0 describes it. It needs `CREATE` once, for the tables of this release.
- A requested upload takes about 20 round trips to the database. A session's status allows it 2 s, so a database that is over 100 ms away causes its warning.

## Earlier reproducers

They were run with one shared archive in place of a file for each host. `full-disk-moves-closed-sessions` failed at first: the SQLite archive was on the full disk, so the gateway could not
upload. A query now reads the local data directory whenever the local upload fails. These no longer apply, besides those in [the policy log's entry](policy-log.md#earlier-reproducers):

| Reproducer | Why |
| --- | --- |
| `containers-delete-slots`, `containers-omit-peers`, `former-writer-hidden`, `hung-disk-stops-revocations` | Their gateways have separate SQLite files, and exit with 2. |

## A wiped archive that is read alone

`--archive` judges a range by the archive's rows of progress. After a wipe, a gateway that was down had none, so a total that lacked 16% of its traffic exited with 0. Each gateway now adds an empty row
for every gateway that it knows and the archive does not: when it finds its own row missing, and once a minute.
