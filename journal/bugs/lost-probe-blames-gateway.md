# One lost probe made an address change count as the gateway's failure

**Found by.** Independent test of the [fix for VPN reconnections](vpn-reconnect-freezes-picture.md), which caused it

**How it showed.** If the client's new link dropped packets for its first 0.15 to 0.45 s, the session left its healthy gateway, and 41 to
69 frames counted as `gateway_failed`.

**Cause.** `AddressChangeDetector` sent one SYN from the new address. The kernel repeats it after 1 s, when the session has failed over.

**Fix.** Each check starts another pair of probes until the new address has connected.

**Cost.** Up to 20 more pairs of sockets in 2 s, while the route's source differs and nothing answers.

**Test.** `test_client_replaces_its_connection_when_its_address_changes[lost_syn]`
