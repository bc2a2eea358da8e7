# A changed bit in an archive changed the totals

**Found by.** Independent test of the operator's tools.

**How it showed.** `vuora ledger` printed another `sent_bytes` with exit code 0.

**Cause.** Archived records had no checksum, and SQLite has none for its pages.

**Fix.** Each record ends with a checksum, which release 0.2.0 ignores. That of a connection's gateway record also covers the
account. SQL merges the minute columns, so they can have no checksum; a query that reads a connection's minutes checks that they
are distinct and that both tables agree on the first and last. A query that finds damage fails.

**Cost.** 5 bytes for each record. Still unchecked: records of earlier releases, indexes, a row that the damage removes from a
filter's result or makes lie wholly within the range, and a minute that moves to an unused one of its connection. Nothing
repairs a row.

**Test.** `StoredFormatTest.AnyChangedBitOfAnArchivedRecordIsDetected`, `SqlArchiveTest.ChangedAccountIsDetected` and
`ChangedMinuteIsDetected`. `KnownBugFilterSkipsARowWithAChangedAccount` is expected to fail.
