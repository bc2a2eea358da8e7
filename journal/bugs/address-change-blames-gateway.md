# A client's new address was reported as its gateway's failure

**Found by.** Independent test that checked its record of a fleet under faults

**How it showed.** After the client's host had replaced its IP address, each session over UDP left its healthy gateway as `client_report`,
and lost about 70 frames as `gateway_failed`.

**Cause.** Connected sockets keep their local address, and the kernel reports nothing when it goes. The primary fell silent while new
connections to other gateways answered, which is the sign of a gateway's failure.

**Fix.** While its datagrams get no answer, the client checks every 100 ms whether the route to the gateway has another source address. If
only that address [reaches the gateway](vpn-reconnect-freezes-picture.md), it shuts the stream down. The session then dials the same
gateway, as after a reset: the cause is `client_disconnected`, and about 20 frames are `connection_lost` or `no_gateway`.

**Cost.** A clock read for each datagram that a client sends, and a temporary socket every 100 ms of silence.

**Remains.** It was run only on Linux with IPv4.

**Test.** `tests/process/test_path_faults.py`, `test_client_replaces_its_connection_when_its_address_changes`

**Rejected.** Reconnecting only the UDP socket, which leaves the dead stream in place for 6 s.
