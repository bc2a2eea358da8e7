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

The added time is on one thread. The uploads were not measured.

The check of the bounds, on 4 days in SQLite and 2 in PostgreSQL, in seconds of wall time over three alternating runs on a loaded machine:

| Query | SQLite before | After | PostgreSQL before | After |
| --- | --- | --- | --- | --- |
| One account | 0.05 | 0.05-0.06 | 0.13-0.14 | 0.14-0.17 |
| The fleet, for a day from midnight | 0.36-0.47 | 0.48-0.59 | 0.25-0.29 | 0.31-0.33 |
| The fleet, for all days | 1.0-1.4 | 1.3-1.9 | 0.52-0.55 | 0.51-0.57 |
| The fleet, from 08:00 to 18:00 | 0.33-0.41 | 0.64-0.79 | 0.29-0.34 | 2.0-2.6 |

**Limits.** Still unchecked: the records of earlier releases, and their rows under an account filter; an account filter of a role that
cannot read `ledger_accounts`; a gateway filter on history that another gateway has copied; the fleet's range, for a bound of a connection without
an entry on the adjacent day; and an inner minute that moves to an unused one or to another key, whose traffic then counts in the next minute. Nothing repairs a row.

**Test.** `StoredFormatTest.AnyChangedBitOfAnArchivedRecordIsDetected`, `SqlArchiveTest.ChangedAccountIsDetected`, `ChangedMinuteIsDetected`,
`RangeDetectsABoundThatHasMovedIntoIt`, `FilterDetectsARowWithAChangedAccount`,
`FilterDetectsARowWithAChangedSessionGatewayOrMinute` and `SqliteArchiveTest.FilterDetectsADamagedIndex`.
`KnownBugInnerMinuteWithAChangedKeyCountsInTheNextMinute` is expected to fail: only a scan of all minutes would find that row.
`KnownBugFilterSkipsAChangedRowOfAnEarlierRelease` is expected to fail: release 0.2.0 stores the account only once, with no checksum.
