# A move to a restored dump omitted the history that a gateway had brought after the dump

**Found by.** Independent test of the operator's tools.

**How it showed.** A gateway moved from SQLite to the previous database after the dump, and then stopped. After the others had moved to
the dump, a time range lacked its SQLite history, with exit code 0.

**Cause.** The copy of later uploads follows the watermarks, which do not cover a copied archive. It still copied that gateway's stop.

**Fix.** If the previous database has a marker that the new one lacks, the copy is whole.

**Cost.** One whole copy if any gateway has joined since the dump.

**Test.** `CopiedDatabaseTest.HistoryThatALaterGatewayBroughtIsCopied`.
