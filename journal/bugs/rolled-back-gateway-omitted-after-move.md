# A change of `archive` omitted the history of a gateway that was rolled back to 0.2.0

**Found by.** Independent test of the archive fixes.

**How it showed.** Three of five gateways were rolled back, served sessions after the others had moved to another database, and were retired.
`vuora ledger` exited with 0 and had 6 of 7 sessions.

**Cause.** Release 0.2.0 records no progress, so such a gateway kept the number of the run that had stopped. The copy of that stop in the new archive
passed for a move.

**Fix.** In the previous archive, an upload after a recorded stop counts as the next run.

**Cost.** Queries need the previous archive once such a gateway is removed, as they do for one that was never upgraded.

**Test.** `LateGatewayTest.IsCopiedIfItWasRolledBackAfterItsLastStop`.
