# A prompt rolling restart undid `vuora policy accept`

**Found by.** An independent test of the operator's tools

**How it showed.** Two of four hosts were silent and accepted as gone. After a restart of each of the others, both refused
new sessions.

**Cause.** An acceptance is only in memory. A restarted gateway was ready before it had adopted its peer's.

**Fix.** It adopts the acceptance together with the peer's table.

**Cost.** None.

**Test.** `PolicyReplicatorTest.StartingGatewayHasItsPeersAcceptanceOnceItServes`.
