# A short range early in long connections was refused

**Found by.** Independent test of the changes to the ledger.

**How it showed.** With SQLite on each host, five minutes of a shift of 2,250 sessions failed after 173 s. Release 0.2.0
answered in 0.3 s.

**Cause.** Any later entry can correct a minute, so a peer sent every entry after the range's start, and these counted toward
the limit.

**Fix.** A store sends the entries beside the boundaries and those that lower a counter, and names the spans that it omitted. If
another store has an entry within a span, or a better one before it, the caller reads those connections whole, 32 at a time. The
result stays exact.
Requests for minutes start with 64 connections and grow, so that none reaches the call's timeout.

**Cost.** A peer still decodes every later minute, so the query stays slower than with 0.2.0: 40 s in a barely optimized
build on a loaded machine. A release build takes 0.95 to 1.01 s for five minutes of 2,250 sessions of 8 hours, in three SQLite
archives with peer calls within one process. Its memory peaks at 63 MB instead of 490 MB.

**Test.** `FleetLedgerTest.EntriesAfterTheRangeDoNotCountTowardTheLimit` and `OmittedEntriesChangeNoRange`.
