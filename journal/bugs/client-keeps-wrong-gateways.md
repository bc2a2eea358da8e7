# A client with 16 connections could not dial its desktop's gateway

**Found by.** Independent test of the clients

**How it showed.** The two ends never met, or only at the desktop's next wide search, in two cases:

- After an outage, a client reached 16 low-ranked gateways before its top-ranked ones, where its desktop waited.
- A client had waited at 16 draining gateways, and its desktop then chose the 17th.

**Cause.** A search of 16 filled the connection set and kept every entry. No gateway that it had skipped during a back-off could be dialled
again, and neither could the desktop's candidates.

**Fix.** The set holds 18 connections, and a search stops once 16 are needed, including the candidates. The lowest-ranked ones are then released.

**Cost.** Two more connections for about a second, in fleets of over 16 gateways.

**Tests.** `GatewaySearchTest.ClientWithManyConnectionsReturnsToTheTopRankedGateways`, `ClientWithManyConnectionsDialsTheDesktopsCandidates`

**Failed attempt.** Leaving an entry free only after a skipped gateway did not help the candidates.
