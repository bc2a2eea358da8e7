# Queries failed although a gateway had stopped with everything uploaded

**Found by.** Leads from a load test, and an independent test of the operator's tools.

| How it showed | Cause | Fix |
| --- | --- | --- |
| With PostgreSQL, 20 of 49 queries after an orderly stop exited with 3, in a loop that also killed and wiped gateways. | Any unfinished connection in the stop's minute or later counted as evidence of a later run, also one from before a wipe. | The stop stores a digest of those connections, and only a change counts. |
| After a change of `archive`, a stopped gateway failed every query. | The copy omitted `ledger_progress`. | It ends with the rows that the source had at its start. The later run wins. |
| A new gateway got the address of a stopped one. | Its refusal counted as an error reply from the stopped one. | The caller checks the id before the error. |

**Cost.** Two reads in each stop. A handover that first arrives after the stop, for a connection that the gateway had lost, still
fails queries, because a later run would look the same.

**Test.** `FleetLedgerTest.StopCoversTheConnectionsThatAnEarlierRunLeftUnfinished`,
`ArchiveMigrationTest.CopyCoversOnlyTheGatewaysThatHaveNotRunSinceTheirStop` and `PeerChannelTest.RefusesACallForAnotherGateway`.
The loop then failed 0 of 36 queries.
