# A query trusted the archive for an unreachable gateway of release 0.2.0

**Found by.** Reading the code, and then shown by unit tests.

**How it showed.** A gateway stopped, was rolled back, served sessions and went down, and queries exited with 0. They also did for
a range after the last archived minute of an open connection of 0.2.0.

**Cause.** Release 0.2.0 neither clears `is_stopped` nor announces its run. The search for open connections covered only the range.

**Fix.** A stop stores the sum of the gateway's watermarks, and is void once that changes. An open connection is a gap in every
later range.

**Cost.** Queries fail while a rolled-back gateway is down, also after its orderly stop, which 0.2.0 does not record.

**Test.** `FleetLedgerTest.UploadAfterARollbackInvalidatesTheStop` and `OpenConnectionOfAnUnreachableLegacyPeerIsAGapInLaterRanges`.
