# Drops at a connection's end had no cause

- **Found by:** the fault search and real failover runs (K12, K13).
- **Symptom:** A loss in a connection's last 10 ms counted as `unknown`, although the client ran on for much longer.
- **Cause:** Only a later arrival settled a gap.
- **Fix:** On a path that has never reordered and has only one route, a gap also settles after 60 ms. In three simulations of 100
  sessions at 5% loss, whose gateway died 0.2 s before their close, `unknown` fell from 125 to 58 of 11,714 lost datagrams. All
  losses together exceeded the links' drops by one datagram, so no client's last record was missing there (K13).
- **Cost:** A path's first reordered datagram counts as `network_loss` if an overflow drops it and nothing arrives afterwards.
- **Test:** `ReceiveHistoryTest.LastGapSettlesInSilenceUnlessThePathReorders`.

On a path that reorders, the client now reads its socket's overflow counter at an orderly close, if the socket is empty. That settles gaps
as a later arrival would. In three simulations of 60 sessions with 5% loss, 10% reordering and a drain, `unknown` fell from 78 to 27 of
27,453 lost datagrams, and `ledger_delivery` held. It costs two system calls, and works only on Linux. The test is
`ReceiveHistoryTest.FinalSilenceSettlesTheLastGapOfAPathThatReorders`, with `DatagramBacklogTest.OnlyAnEmptySocketReportsItsFinalOverflow`.

## Still open

`sent` is exact in each case. `ConnectionHistoryTest.LossAtTheEndOfAConnectionHasACause` is expected to fail.

| Case | Reason |
| --- | --- |
| Datagrams after the last one that the client read are `unknown`. | Take a client that dies just after a datagram was due. In one run the network lost it, and in another it waited unread in the socket. Every survivor has the same evidence in both, so any other cause is false in one. [Keeping a closing link open](../ledger-storage.md#gaps-that-nothing-settled) did not help. |
| The last gaps of a path that has tried the tunnel are `unknown`, and those of one that reorders if its gateway fails, or if they are younger than its reordering at the close. | The datagram may still be on the other route or behind a stalled link when the socket closes. The client then has the same evidence as after a loss. |
| A network loss beside an overflow counts as `client_socket_overflow`. | The kernel's counter rises by one for a dropped GRO batch of any length. A gap of five with a rise of one is five overflows in one run, and two overflows and three network losses in another. [Matching gaps to the count](../fault-search.md) did not help. |
