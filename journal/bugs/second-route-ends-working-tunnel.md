# A second route ended a working tunnel

**Found by.** Independent test of the [fix for VPN reconnections](vpn-reconnect-freezes-picture.md), which caused it

**How it showed.** With UDP blocked, 2% loss and a route from a second address, 5 of 10 sessions ended their connection within 45 s.

**Cause.** One lost SYN from the old address passed for its failure, although its stream was receiving.

**Fix.** A stream record shows that the old address works.

**Cost.** None. Such a client still opens two empty TCP connections every 2 s.

**Test.** `test_working_tunnel_survives_a_new_route_and_a_lost_probe`
