# A moved or wiped archive counted an expired connection again

**Found by.** Independent test of the changes to the ledger.

**How it showed.** A late handover of a connection that retention had deleted was excluded before the move, and added 1.5 MB
after it.

**Cause.** Neither the copy nor the log had the keys in `ledger_expired`.

**Fix.** The copy starts with those keys. For a wipe, each gateway keeps the keys that it deleted in
`DATA/expired_keys.v1.sqlite`, which queries read and from which it refills the table.

**Cost.** With `archive_retention_days`, a row in the data directory for each deleted connection for 400 days, and one archive
connection a minute. In the minute after a shared archive's wipe, a query misses the keys that only another gateway has.

**Test.** `ArchiveMigrationTest.CopyExcludesLateHandoverOfExpiredConnection`,
`FleetLedgerTest.WipedArchiveDoesNotBookALateHandoverOfAnExpiredConnection`.
