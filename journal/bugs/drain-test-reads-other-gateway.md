# The test of an incomplete drain failed now and then

**Found by.** CI

**How it showed.** `test_incomplete_drain_still_closes_the_ledger` found a ledger row that was `open`. On a loaded machine,
14 of 90 runs failed, 12 with `open` and 2 with `may_lack_tail`.

**Cause.** The test was wrong. It stops one of two gateways, but read the rows of both. The client still has a standby
connection to the second, whose open record reaches the archive early when the disk is slow. In each failed run, all rows
were `complete` once both gateways had stopped.

**Fix.** The test reads the rows of the stopped gateway, with the same assertions.

**Cost.** None.

**Test.** The same test.
