# The ledger's comparison with nftables left out tunnelled datagrams

**Found by.** Repeated runs of the process tests on a host that stalls, once in 20 suites

**How it showed.** The ledger had sent 5543 datagrams, and nftables had counted 5541 UDP packets.

**Cause.** The test was wrong. A client that gets no UDP answer tries its TCP tunnel, and the gateway answers there with path
challenges. They count as sent, but are no UDP packets. One of 32 runs in which each process was stopped for its own time, up to
0.7 s, had such a challenge. No run in which all processes stopped together had one. The failed run had no capture, so its cause
is inferred.

**Fix.** `tests/process/tunnel_capture.py` reassembles the namespace's TCP streams from a raw socket. The ledger must equal the sum
of the UDP packets and the tunnelled datagrams exactly, in datagrams and in bytes. The counters are also created in advance, because
the kernel can fail to allocate one for a first packet. That was not observed.

**Cost.** One more scenario of 3 s.

**Test.** `test_sent_equals_the_nftables_counters_and_the_captured_tunnels`. Its case `udp_outage` makes clients try the tunnel.
