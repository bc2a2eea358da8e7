# A query was short while a peer copied its history to PostgreSQL

**Found by.** Independent test of the changes to the ledger.

**How it showed.** A past day had 36 of 173 million frames, with exit code 0.

**Cause.** The peer's recorded progress ignored its pending copy, and overrode its error reply.

**Fix.** An error reply is always a gap, and a gateway records no progress until its copy is complete, which covers one that is
down.

**Cost.** Queries fail while such a gateway is down.

**Test.** `FleetLedgerTest.ErrorReplyIsAGapWhateverProgressTheArchiveRecords`,
`ArchiveMigrationTest.StopDuringTheCopyDoesNotCoverTheGateway`.
