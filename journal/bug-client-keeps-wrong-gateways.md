# A client with 16 connections never returned to its top-ranked gateways

**Found by.** Independent test of the clients

**How it showed.** In a fleet of 40, a client whose route returned after an outage held 16 connections to low-ranked gateways. Its desktop
waited at the top-ranked ones, and the two did not meet.

**Cause.** The search skips gateways that are in their back-off, and filled the connection set with those after them. It kept all 16
as needed, so no skipped gateway could be dialled again.

**Fix.** Once a search has skipped a gateway, it needs at most 15 connections. The free entry serves that gateway's next dial.

**Cost.** Such a search covers one gateway fewer. Fleets of under 16 gateways are not affected.

**Test.** `GatewaySearchTest.ClientWithManyConnectionsReturnsToTheTopRankedGateways`

**Rejected.** A narrower search at the client, because the desktop's former candidates can fill the set too.
