# A VPN's reconnection froze the picture and moved the session

**Found by.** Independent test of the [fix for address changes](address-change-blames-gateway.md), which caused it

**How it showed.** A client's VPN address was gone for about 1 s, while a default route remained that did not reach the gateways. The first
picture came 2.2 to 2.7 s after the address had returned, from another gateway.

**Cause.** The client shut its connections down as soon as any other source address had a route. The dials from that address never
completed, and used up the limit on connections.

**Fix.** `AddressChangeDetector` keeps the connection until the gateway has accepted a TCP connection from the new address.

**Cost.** A real change of address is noticed one round trip later.

**Remains.** The probe is not authenticated, so a middlebox that accepts every TCP connection on the other route counts as the gateway.

**Test.** `tests/process/test_path_faults.py`, `test_connection_outlasts_a_route_that_does_not_reach_the_gateway`
