# Leads and known losses in the ledger's storage

## Still open

`KnownLedgerLossTest` has an expected failure for each of these.

| Loss | Attempt, or why none can succeed |
| --- | --- |
| A gateway without a [mirror](bugs/host-lost-with-both-endpoints.md), whose host is lost with both endpoints, loses what it had not uploaded, unless an endpoint restarts. | With one gateway and SQLite, every machine that had the counts is gone. With PostgreSQL the row says `may_lack_tail`; an upload of every record each 75 ms was not tried. |
| A power loss of the gateway, its mirror and both endpoints loses about a second. | With snapshots every 100 ms, `ledger_cost DIR 1000 15` wrote 4.0 MB/s in place of 0.7, and its background threads took 6.5 times the CPU time (one run each, little optimization, shared 8-core VM). Two polls and a sync would still lose over 100 ms, so it was not kept. |
| With disk and archive both down, also on [the gateways that get its minutes](bugs/storage-outage-loses-minutes.md), history loses its minutes after 16,384 entries, and connections are refused once the slots are used. | Finite memory cannot hold an unbounded outage's records, so any limit only moves the point. Totals stay exact. |
| Release 0.1.0 cannot read later records. | An entry has one format version. Release 0.1.0 refuses any above 2, release 0.2.0 reads the counters by kind only from 3, and neither can change. So no encoding serves both, and the one that 0.2.0 needs for a rolling upgrade stays. A later release still reads the directories that a rollback sets aside. |

## Other leads

| Lead | Result |
| --- | --- |
| A clock step puts traffic in the wrong minute (K14). | True, and no rule avoids it. A right clock that steps by an hour, and a wrong one that is corrected by an hour, give a gateway the same readings, but their true minutes differ. Totals stay exact. |
| A lost host with its own SQLite archive leaves each connection's earlier traffic in one minute (K14). | True. It needs every minute stored on a second host, which is what PostgreSQL does. That was not built for SQLite: a push of each minute to two peers would triple every archive, and retention never deletes a peer's `live` copy, which would be billed again once its owner had deleted the connection (`PeerLedgerTest.KnownBugLossOfAHostWithItsOwnArchiveMergesEarlierMinutes`). |
| Retention deletes an open connection after a long archive outage. | True. It skips `live` records (`ArchiveRetentionTest.KeepsOpenRecordsAndDeletesTheClosedOnesAmongThem`), so one whose host and endpoints were all lost stays for good. |
| A damaged file that cannot be removed is copied in each round. | True, and fixed (`FaultyFileTest.DamagedSegmentThatCannotBeRemovedIsCopiedOnce`). |
| A reused session id and a fixed `state_file` book old records to another account. | The records were inherited. The file holds a checksum of its account, and another account discards them (`StateFileTest.AnotherAccountInheritsNoRecords`). |
| A gateway on a copied directory takes the slots of the crashed original. | Fixed with [the backup's link](bugs/backup-reads-live-slots.md). |
| `--from` accepts an offset of 25 hours. | True, and fixed. |
| `--validate` refuses a damaged SQLite archive with which a gateway starts. | Intended, and documented: streams must not depend on the archive. |
| An endpoint removes state files by their age on its wall clock. | True, and [fixed](bugs/clock-step-removes-state-files.md). |
| In a fleet that mixed 0.2.0 with this release, adjacent ranges did not add up. | Reproduced only with the `vuora ledger` of 0.2.0, in two of six runs of 170 s with two gateways of each release, about 165 sessions, kills and pauses. Both runs had SQLite archives and UDP outages. This release's command gave the same minutes on all four gateways after each run. The first report did not record which command it used. |
| A total exceeded the captured bytes by 218. | Reproduced with a cut of 0.7 s toward one client, and not without it. They match [two path challenges in the TCP tunnel](ledger-tails.md#the-audits-counts), which a count of UDP omits. In three of the runs above, which had no UDP outage, each gateway's total equalled that count. |
