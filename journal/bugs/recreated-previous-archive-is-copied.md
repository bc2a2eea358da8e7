# A fleet imported another fleet's ledger from its previous database

**Found by.** Independent test of the operator's tools.

**How it showed.** After a complete move, the previous database was dropped and created again for a staging fleet. Three minutes after that
fleet's stop, production had 6 sessions instead of 2, with exit code 0.

**Cause.** The [check for late gateways](last-hosts-on-previous-archive-omitted.md) took any progress row with a later run for one of its own fleet.

**Fix.** A copied archive is read again only if it shares a marker with the current one, has a run that a peer has announced, or has tables
of an earlier release, which wrote neither. Otherwise it counts as unreachable, and a repeated copy fails with an error.

**Rejected.** The database's identity changes with each restart of its server.

**Cost.** One more read of the markers in each poll.

**Limits.** Another fleet passes if it writes to the existing tables, which is not different from sharing an archive, or if it runs 0.2.0.

**Test.** `LateGatewayTest.RecreatedArchiveIsCopiedOnlyIfItsGatewayHasAnnouncedItsRun` and
`RemainingGatewayTest.QueriesFailAfterItsRemovalIfAnotherFleetHasRecreatedThePreviousArchive`.
