# The move to PostgreSQL counts an expired connection again (open)

**Found by.** Independent test of the changes to the ledger.

**How it showed.** A late handover of a connection that retention had deleted was excluded before the move, and added 1.5 MB
after it.

**Cause.** The copy omits `ledger_expired`.

**Fix.** None has been tried. The copy needs a way to write those keys through the `Archive` interface.

**Test.** `ArchiveMigrationTest.KnownBugCopyCountsLateHandoverOfExpiredConnection`, which is expected to fail.
