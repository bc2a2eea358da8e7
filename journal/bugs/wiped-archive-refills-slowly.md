# A wiped archive took over 80 s to refill

**Found by.** Independent tests of the ledger's storage and of the operator's tools.

**How it showed.** 546 log files took 102 s.

**Cause.** The gateway waited up to a second after each 8 files. It also drew a new offset for each minute, so two rounds could
be 78 s apart.

**Fix.** It waits up to 50 ms, and draws one offset for each process, so it notices a wipe within 60 s.

**Cost.** More database connections during a refill. A log whose upload takes over 20 s still exceeds 80 s; queries read it
meanwhile.

**Test.** `ReplicatorTest.RefillsAWipedArchiveWithAMonthOfSegmentsWithinSeconds` and `NoticesEveryWipeWithinAMinute`.
