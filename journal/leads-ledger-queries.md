# Leads on ledger queries

| Lead | Result |
| --- | --- |
| A correction more than a minute late moves counts between ranges. | Fixed with bugs/late-handovers-move-range-totals.md. |
| A range in the last 80 s omits an open connection. | Fixed for the default query, which asks every gateway. `--archive` alone still lags. |
| A reused session id books a handover to another account. | A filter applies after the merge, so the gateway's final record decides. Without that record, the handover's account can still win; that case was not reproduced. |
| `status --session --minutes` over 60 omits other SQLite archives. | Fixed with bugs/history-without-warning.md. |
| `read_stopped_ledgers` skips missing sources. | Only the lab calls it, and compares the result with the relay's count. It logs damaged files. |
| With I/O errors on the data disk, the query exits with 3 although PostgreSQL is complete. | Correct: the query cannot tell that the log holds nothing more. |
| A lost entry or a clock step puts traffic in another minute. | Open. No other copy of a lost host's last minute exists, since endpoints keep only totals; a gateway has no second clock. |
| A loss at the end of a connection has the cause `unknown`. | Open, with no new attempt. journal/ledger-storage.md has the earlier ones. |
| A stale record of a stop hides a gateway after a restore, or after it leaves a shared archive. | Fixed with bugs/stale-stop-hides-later-run.md. |
| A partly refilled archive takes a gateway for one of release 0.2.0. | Fixed: a log file's first upload also adds the progress row (`FleetLedgerTest.PartlyRefilledArchiveDoesNotCoverAGateway`). |
| A forward clock step leaves progress in the future, and a crash then leaves ranges covered. | A query ignores progress that is over 2 minutes ahead of its own clock (`FleetLedgerTest.ProgressFromAClockThatWasAheadCoversNothing`). It counts again if the gateway is still down at that time. |
| One damaged record stops the copy of a previous archive. | Fixed: the other rows are copied, and the error stays (`ArchiveMigrationTest.CopiesTheRowsBesideADamagedOne`). |
| Queries fail after the orderly stop of a gateway that runs 0.2.0. | Correct in the one case traced: it had been rolled back, its progress row was that of a running process, and 0.2.0 records no stop. |
| With etcd down, the command fails on a gateway that still runs 0.2.0 with PostgreSQL. | Correct: that gateway has no list of the peers that may hold records. |
| "Reconciling the policy table with the archive failed" appears once in a mixed fleet. | Seen again at the fleet's first start, on a gateway that ran 0.2.0. An independent test saw a duplicate key when gateways create the table together, and the next attempt succeeds. |
| Queries fail after an SQLite file is removed under a running gateway. | Open. They fail, and are not short, until the gateway creates the file again within a minute. |
