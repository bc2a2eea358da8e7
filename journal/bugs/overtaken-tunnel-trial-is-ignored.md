# A trial of the tunnel was ignored if a UDP report overtook it

**Found by.** `test_connection_survives_a_new_route_while_its_address_works`, which failed in 6 of 40 runs

**How it showed.** After a firewall began to drop UDP towards a client, the picture froze for 2.6 s, and the client redialled with
`gateway_silent` instead of using its tunnel.

**Cause.** The client sends its trial in the stream, and its next report over UDP just after it. The gateway challenged a new route only
for the newest datagram, so it ignored every trial that it read after that report.

**Fix.** A trial in the stream always gets a challenge. The stream cannot be replayed, which is what the rule prevents for UDP.

**Cost.** None.

**Test.** `RouteTest.SelectsTunnelIfUdpReportsOvertakeItsTrials`. The process test then passed 60 of 60 runs.
