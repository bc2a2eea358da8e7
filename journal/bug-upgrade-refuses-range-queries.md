# Range queries fail while a peer runs 0.2.0 (open)

**Found by.** Independent test of the changes to the ledger.

**How it showed.** A query of the last five minutes exited with 3 once the archive had over 150,000 entries.

**Cause.** Such a peer is asked without a range, because it would omit the baselines.

**Fix.** None has been tried. `--archive` and filters avoid it, and it ends with the upgrade.

**Test.** `FleetLedgerTest.KnownBugEntriesAfterTheRangeCountTowardTheLimit`, which is expected to fail.
