# The tunnel started after 0.9 s when only outgoing UDP was blocked

- **Found by:** a comparison of the tunnel's start with the documented 0.75 s.
- **Cause:** The 300 ms before the trial of TCP began only when an echo was overdue, 310 ms after the last one.
- **Fix:** That trial begins after 180 ms.
- **Cost:** A lossy link causes a few more trials, of one small record each.
- **Test:** `TunnelSelectorTest.TunnelsWithin750MsOfTheLastEchoIfOnlyOutgoingUdpIsBlocked`.
