# A changed bit in an archive changed the totals

**Found by.** Independent test of the operator's tools.

**How it showed.** `vuora ledger` printed another `sent_bytes` with exit code 0.

**Cause.** Archived records had no checksum, and SQLite has none for its pages.

**Fix.** Each record ends with a checksum, which release 0.2.0 ignores. That of a connection's gateway record also covers the
account. SQL merges the minute columns, so they can have no checksum; a query that reads a connection's minutes checks that they
are distinct and that both tables agree on the first and last. A query that finds damage fails.

That left a row that the damage removes from a filter's result, or whose index entry is damaged. A query now also selects its keys from
another table: `ledger_minutes` for a session, the new `ledger_accounts` for an account, and `ledger_uploads` for a gateway or a time
range. It verifies each row that only the other table names, and fails if that row is damaged, missing or matches the filter.

A damaged bound could still make a row lie wholly within a time range, which then counted all of it: 4.8 MB instead of 4.1 MB in another independent
test. A query with a range now compares the bounds with the minutes, for every matching row of a session, account or gateway. For the fleet, it does so
for the rows with an upload on the days next to the range's ends.

**Rejected.** Decoding every row makes one account's query as slow as the fleet's, 9 s of CPU time instead of 0.14 s for each stored month.

**Cost.** 5 bytes for each record, and a row in `ledger_accounts` for each connection and day, which each upload writes again. On 21 days
of `ledger_history` in SQLite, in two runs each on a loaded machine:

| Query | CPU time before, s | After, s |
| --- | --- | --- |
| One session by minute | 0.03 | 0.03 |
| One account | 0.14 | 0.13-0.16 |
| The fleet, for a day | 1.4-1.5 | 1.5-1.6 |
| The fleet, for the month | 9.0-9.4 | 11.9-12.2 |

The added time is on one thread. PostgreSQL and the uploads were not measured.

**Limits.** Still unchecked: the records of earlier releases, and their rows under an account filter; an account filter of a role that
cannot read `ledger_accounts`; a gateway filter on history that another gateway has copied; the fleet's range, for a bound of a connection without
an entry on the adjacent day; and an inner minute that moves to an unused one or to another key, whose traffic then counts in the next minute. Nothing repairs a row.

**Test.** `StoredFormatTest.AnyChangedBitOfAnArchivedRecordIsDetected`, `SqlArchiveTest.ChangedAccountIsDetected`, `ChangedMinuteIsDetected`,
`RangeDetectsABoundThatHasMovedIntoIt`, `FilterDetectsARowWithAChangedAccount`,
`FilterDetectsARowWithAChangedSessionGatewayOrMinute` and `SqliteArchiveTest.FilterDetectsADamagedIndex`.
`KnownBugFilterSkipsAChangedRowOfAnEarlierRelease` is expected to fail: release 0.2.0 stores the account only once, with no checksum.
