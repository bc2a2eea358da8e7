# A short range early in long connections is refused (open)

**Found by.** Independent test of the changes to the ledger.

**How it showed.** With SQLite on each host, five minutes of a shift of 2,250 sessions failed after 173 s. Release 0.2.0
answered in 0.3 s.

**Cause.** Since the fix of the time ranges, a peer sends every entry after the range's end, and these count toward the
limit.

**Fix.** None has been tried. The earlier fix stays, because a refusal is better than its wrong totals.

**Test.** `FleetLedgerTest.KnownBugEntriesAfterTheRangeCountTowardTheLimit`, which is expected to fail.
