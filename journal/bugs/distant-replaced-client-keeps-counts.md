# A distant replaced client loses its last counts

**Found by.** Independent test of the replaced client's handover

**How it showed.** At a round trip of 250 ms, the ledger had 147 shown and no lost frames, against 172 and 45 at the clients. The row said
`may_lack_tail`. Round trips up to 200 ms passed.

**Cause.** The four round trips before the handover exceeded `kLastHandoverTimeout`.

**Fix.** The last handover has 1 s plus five round trips, within the 10 s of a close. A gateway also
[answers a replaced client's first `Hello`](replaced-client-evicts-successor.md), which saves one of them. The original case now has
equal counts at round trips of 250 and 600 ms.

**Cost.** An end that closes with unstored records and reaches no gateway waits five round trips longer.

**Remains.** A replaced client that reaches no gateway during its close keeps its last counts in its state file
(`KnownBugLedgerLacksLastFramesOfReplacedClientThatIsCutOffDuringItsClose`).

**Test.** `Distant/ReplacedClientTest`
