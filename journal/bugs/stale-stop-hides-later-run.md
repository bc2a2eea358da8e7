# A query omitted a gateway that had run again after an orderly stop

**Found by.** Independent test of the changes to the ledger, by reading.

**How it showed.** A gateway stops, runs without the shared archive, and stops or crashes. Queries then omit that run, with exit
code 0. A restored backup of the archive has the same effect.

**Cause.** The archive's record of a stop did not say which run had stopped.

**Fix.** Each run has a number, which the gateway announces to three peers and stores with its stop. A query trusts the stop
only if no gateway that it reads knows a later run. Still open: a run that reached neither the archive nor a peer that the query
reads, and handed nothing over. The caller sees the same as for a host that was switched off after its stop, which must not fail
queries.

**Cost.** One thread, three peer calls for each start, and `DATA/gateway_runs.v1`. A peer that is down or runs 0.2.0 is called
again every 30 s.

**Test.** `FleetLedgerTest.StopOfAnEarlierRunThanAnyGatewayKnowsCoversNoLaterMinute` and
`test_orderly_stop_does_not_cover_a_later_run_without_the_shared_archive`.
`FleetLedgerTest.KnownBugRunThatReachedNeitherTheArchiveNorAPeerIsOmitted` is expected to fail.

**Why the rest stays.** In both cases, every store that the query can read has the same content, so it must answer both alike.
Failing both would fail every query after a scale-down. Serving only after a witness has stored the run would let a blocked peer
and archive stop frames.
