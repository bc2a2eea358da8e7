# Three ledger mismatches

## The audit's counts

Both causes were in the audit.

`capture_complete` and `ledger_delivered` lacked a flow's first one to three datagrams in nftables, while the capture and the ledger
agreed. nftables created each flow's counter at its first packet. A probe sent one datagram to each of 29,760 addresses: nftables
counted all of them at normal priority, and 5,269 from a real-time process on one core, while the device counted all. The likely
mechanism is the per-CPU allocator, which a kernel thread refills. The counters are now created with the link.

`ledger_sent` had 218 bytes too many, which is two path challenges. A client that hears nothing tries its TCP connection, and the
gateway answers there. In a cut, that answer stays in the socket or leaves inside a larger segment, and the audit saw only segments
that begin with a tunnelled datagram. It now also counts the tunnelled datagrams that reach the gateway. The same
218 bytes recurred in 3 of 9 runs of `cuts_clients`, each time after four tunnelled datagrams from that client.

With both changes, on a 32-core VM, the full audit passed its one run, and the short one 16 of 16 on two cores each.
Later changes broke other checks: 30 of 32 short runs passed at 3137e64, where the full one failed, and `flow_burst` failed all 48
at 84f9110. No ledger check failed in any of them.

## The short audit's margins

In those 16 runs, `fair_share` alone came near its limit: the worst windows were off by 10.5%, 10.4%, 9.7% and 8.8%, and stalls
excused the first two. In three of these, the storm's flows had sent nearly equal bytes. Only some counted as backlogged throughout,
and the judge charged them the whole gateway's deviation of about 2%. It now divides that deviation among all flows by the time for
which each was backlogged. Nothing changes in a window whose backlogged flows stay the same.

## A challenge counted as network loss

In seed 2000087000884, `network_loss` exceeded the relay's drops by one 109-byte challenge, on a 265 ms path with 12% loss. A gap
stayed unsettled for 600 ms after a trial of the tunnel, and only 128 older gaps were kept, whereas TCP's retransmissions there
take seconds. I did not establish which of the two limits it crossed, because other changes of timing already made the seed pass. A
unit test covers both. A gap that can hold a tunnelled datagram now stays unsettled until the tunnel passes it or ends, or for 10 s.

## A datagram that no end counted

In seed 414187, the desktop was down, the client died before it read an echo, and the host was wiped 102 ms after sending it.
A scenario with those timings lost the echo of 30 of 30 sessions.

| Option | Verdict |
| --- | --- |
| Replicate each count before its datagram | It would be an estimate, and costs a round trip. |
| Copy the record to another gateway | Not built. It would also serve SQLite fleets, but the simulator has no peer channel to test it. |
| Upload whenever a count is 50 ms old | Each echo to a distant client without a desktop would open a database connection. |
| **Upload when the client's receipt is overdue** | 0 of 30 lost, with 20 ms charged for the upload. |

So with both ends and the host lost, 100 ms holds only with PostgreSQL, a desktop whose absence is known, and a round trip under
about 70 ms. Otherwise the row lacks more, and says that it may.
