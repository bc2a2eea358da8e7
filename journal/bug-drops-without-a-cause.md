# Drops at a connection's end had no cause

- **Found by:** the fault search and real failover runs (K12, K13).
- **Symptom:** A loss in a connection's last 10 ms counted as `unknown`, although the client ran on for much longer.
- **Cause:** Only a later arrival settled a gap.
- **Fix:** On a path that has never reordered and has only one route, a gap also settles after 60 ms. In three simulations of 100
  sessions at 5% loss, whose gateway died 0.2 s before their close, `unknown` fell from 125 to 58 of 11,714 lost datagrams. All
  losses together exceeded the links' drops by one datagram, so no client's last record was missing there (K13).
- **Cost:** A path's first reordered datagram counts as `network_loss` if an overflow drops it and nothing arrives afterwards.
- **Test:** `ReceiveHistoryTest.LastGapSettlesInSilenceUnlessThePathReorders`.

## Still open

`sent` is exact in each case. `ConnectionHistoryTest.LossAtTheEndOfAConnectionHasACause` is expected to fail.

| Case | Reason |
| --- | --- |
| Datagrams after the last one that the client read are `unknown`. | Take a client that dies just after a datagram was due. In one run the network lost it, and in another it waited unread in the socket. Every survivor has the same evidence in both, so any other cause is false in one. [Keeping a closing link open](ledger-storage.md#gaps-that-nothing-settled) did not help. |
| The last gaps of a path that reorders, or that has tried the tunnel, are `unknown`. | They need the socket's counter at the close, and the tunnel's remaining bytes. That was not tried. |
| A network loss beside an overflow counts as `client_socket_overflow`. | The kernel's counter rises by one for a dropped GRO batch of any length. A gap of five with a rise of one is five overflows in one run, and two overflows and three network losses in another. [Matching gaps to the count](fault-search.md) did not help. |
