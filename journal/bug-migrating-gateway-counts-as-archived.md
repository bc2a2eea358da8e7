# A query was short while a peer copied its history to PostgreSQL

**Found by.** Independent test of the changes to the ledger.

**How it showed.** A past day had 36 of 173 million frames, with exit code 0.

**Cause.** The peer's recorded progress ignores its pending copy, and overrode its error reply.

**Fix.** As in `bug-restarted-gateway-counts-as-stopped.md`. By the code, a query is still short if that peer is down before
its copy ends. That case is open and has no test.

**Cost.** None beyond that fix.

**Test.** `FleetLedgerTest.ErrorReplyIsAGapWhateverProgressTheArchiveRecords`.
