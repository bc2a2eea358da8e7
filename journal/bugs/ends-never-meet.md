# The ends never met if the client reached none of the four top-ranked gateways

- **Found by:** an independent test that checked its record of a fleet under faults.
- **Symptom:** In a fleet of eight, the desktop stayed at four gateways and the client at the other four, with no picture in 30 s.
- **Cause:** A desktop without a client never dialled more than four gateways, or eight after a client's report.
- **Fix:** It dials 16, as the client does, for a second after 8 to 12 s and then every 30 s.
- **Cost:** Up to 12 handshakes in 30 s for each desktop without a client, in a fleet of over four gateways.
- **Test:** `GatewaySearchTest.EndsMeetIfTheClientReachesNoTopRankedGateway`.
- **Remains:** The ends meet after up to 30 s, and not within 5 s (`KnownBugEndsMeetLateIfTheClientReachesNoTopRankedGateway`).
- **Rejected:** Keeping 16 connections, which would quadruple the standing cost of every desktop that waits for its user.
