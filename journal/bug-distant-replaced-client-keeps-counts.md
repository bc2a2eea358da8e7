# A distant replaced client loses its last counts (open)

**Found by.** Independent test of the replaced client's handover

**How it showed.** At a round trip of 250 ms, the ledger had 147 shown and no lost frames, against 172 and 45 at the clients. The row said
`may_lack_tail`. Round trips up to 200 ms passed.

**Cause.** Probably the four round trips before the handover, which exceed `kLastHandoverTimeout`.

**Fix.** None. It was found too late for an attempt. A timeout that follows the round trip is left to try.

**Test.** `KnownBugDistant/ReplacedClientTest`, an expected failure
