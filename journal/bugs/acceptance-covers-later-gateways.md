# `policy accept` covered gateways that joined after it

**Found by.** Repeated runs of the process tests

**How it showed.** In 1 of 7 runs, a gateway kept admitting although two of its fleet's three members were silent.

**Cause.** The acceptance applied to every peer that was silent at the next census, including two that had joined and paused
since. This is from the log and the code.

**Fix.** It covers only the peers that were known when it was given.

**Cost.** None.

**Test.** `PolicyReplicatorTest.AcceptanceCoversNoPeerThatJoinsBeforeTheNextCensus`, which failed in 5 of 5 runs without the fix.
