# A restored dump of release 0.2.0 hid a crashed gateway

**Found by.** Independent test of the operator's tools.

**How it showed.** After the restore, a query of a past range omitted a killed gateway's traffic, with exit code 0.

**Cause.** Such a restore leaves `ledger_progress` in place. Only a stop was compared with the watermarks, and by their sum, in which
a dump's expired files could make up for the missing ones.

**Fix.** Each progress stores the sum of the gateway's watermarks and its oldest file. It is void while the sum from that file on is lower.

**Cost.** One more row write a minute, and a column in `ledger_stops`. If a gateway crashes within 90 s after a log file has expired,
queries of every range fail until it returns.

**Test.** `FleetLedgerTest.ProgressOfACrashedGatewayThatOutlastsARestoreCoversNoRange`.
