# A query omitted a gateway that had restarted without PostgreSQL

**Found by.** Independent test of the changes to the ledger.

**How it showed.** `vuora ledger` had 0 of that gateway's 155 frames, with exit code 0.

**Cause.** The caller treated the peer's error reply as no answer, and the archive still had the previous process's orderly
stop.

**Fix.** An error reply proves that the gateway runs, so it is always a gap.

**Cost.** Queries fail while a running peer cannot read its sources.

**Test.** `FleetLedgerTest.ErrorReplyIsAGapWhateverProgressTheArchiveRecords`.
