# A new source address beside the old one was reported as the gateway's failure

**Found by.** Independent test of the [fix for address changes](address-change-blames-gateway.md)

**How it showed.** The client's host routed from a new address and kept the old one, which received nothing, as after a cable is pulled.
The session left its healthy gateway as `client_report`, and lost about 70 frames as `gateway_failed`.

**Cause.** The client took an address that it could still bind for one that works.

**Fix.** `AddressChangeDetector` opens a TCP connection from both addresses. The client dials again if the old address has not connected
50 ms after the new one.

**Cost.** While the route's source differs and datagrams get no answer, the gateway sees two empty TCP connections every 2 s.

**Test.** `tests/process/test_path_faults.py`, `test_client_replaces_its_connection_when_its_address_changes[kept]` and
`test_connection_survives_a_new_route_while_its_address_works`

**Rejected.** Comparing only the source addresses, which would end a working connection at each short silence after a new route.
