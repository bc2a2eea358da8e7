# WebSocket in the gateway

## Problem

A browser opens neither TCP nor UDP. A prototype put a bridge in front of unchanged gateways. Behind it all clients had one
address, the pacer did not see the browser's back-pressure, and the ledger counted as sent what the bridge still held. So the
gateway has to terminate the WebSocket itself.

## Decisions

| Question | Options | Choice, and why |
| --- | --- | --- |
| Port | A port of its own; the client port | The client port. The fleet list then needs no second address. A ClientHello without a `vuora/` ALPN name, or a `G`, selects the browser's path. A native client of another version still gets its alert. |
| Authentication | A token in the upgrade request; the native TLS-PSK handshake inside the WebSocket | Inside. No new protocol, no token in any log, and the handshake budget and its refusals apply unchanged. It costs two more round trips for each dial. |
| The outer handshake's thread | The listener's; its own | Its own, with half a core. It signs before any peer is authenticated, so it must not compete with native dials. Sources take turns, because a plain budget would let one address spend all of it. |
| Frames | Boost.Beast's stream; our own decoder | Beast parses the HTTP request. Its WebSocket stream treats `EAGAIN` as fatal in the synchronous form, and needs to own the event loop in the other. The decoder has 100 lines, constant memory and a fuzz target. |
| Outer records | Our cipher with exported traffic keys; OpenSSL on memory buffers | OpenSSL. The other would need key updates and alerts written again. |
| Without TLS | Never; always; from loopback | From loopback. A browser refuses a self-signed certificate, so a local cluster could not open without it. The inner handshake protects it as it does a native connection. |

## What counts as sent

A native tunnel offers a burst to the kernel, and takes back the datagrams of which no byte left. A TLS record cannot be taken
back once it is sealed. So a burst is sealed in records of whole datagrams, one record at a time, and sealing stops at the first
short write. At most one record, of 16 KiB, is counted before the kernel has all of it, and the sender polls the socket before
it starts a frame's burst. A capture of the connection has exactly the ledger's datagrams and bytes.

The ledger's unit stays the datagram with UDP's 66 bytes. The link carries more: 10 bytes of record header for each datagram,
26 for each TLS record, TCP's longer header, its acknowledgments and its retransmissions. Two ways to count those were rejected:

- A larger constant for each datagram would be an estimate, since the kernel chooses the segments.
- One segment for each datagram would make the constant exact, except for retransmissions. It costs a system call, a TLS record
  and a browser event for each datagram in place of each burst.

An exact figure needs a separate counter for each connection, from `TCP_INFO`. That is not built, for either kind of tunnel.

## Floods

A read of 16 KiB can hold 560 empty TLS records, which produce no payload and so were charged nothing. The layer now reports its
framing bytes. A worker charges 30 of them as one record, and the inner handshake fails after 4 KiB of them.
The fuzz target ran 1.4 million inputs under ASan and UBSan, with no finding.

## Measurements

These are of commit 260d880, before [WebTransport](webtransport.md). At 2% loss the p99 was 83-89 ms, and the link carried 1.08-1.09
times the ledger's bytes. The three runs, in order:

| Case | Native | Browser |
| --- | --- | --- |
| 2% loss at 25 Mbps: Mbps | 25, 25, 25 | 8.0, 6.9, 13.4 |
| 2% loss at 12 Mbps: Mbps | 12, 12, 12 | 7.5, 9.9, 11.9 |
| Steps: Mbps | 11.1, 11.2, 10.0 | 11.4, 11.2, 6.0 |
| Steps: p99 of shown frames, ms | 44, 97, 30 | 34, 46, 26 |
| Steps: p99 of all frames, ms | 125, 160, 131 | Infinite: over 1% were not shown |
| Steps: time to regain the rate, s | 6.0, 5.8, 8.3 | 2.8, 3.3, never in 15 s |
| Steps: the link's bytes over the ledger's | 1.00 | 1.06 |
| Kill: p99 of all frames, ms | 10, 10, 9 | 76, 86, 72 |
| 200 sessions: CPU, browser over native | | 1.81, 1.94, 1.96 |
| 200 sessions: p99, ms | 3.0, 3.0, 3.0 | 6.0, 9.1, 9.7 |
| 400 mixed: worst second, % of the native mean | | 94, 93, 73 |
| 400 mixed: Mbps of all sessions | | 504, 499, 433 |

- **Loss is the obstacle.** A lost segment holds everything behind it for a round trip, so the p99 cannot come within 5 ms of a
  client that has parity. The rate controller probably reads those stalls as a queue: the prototype's WebSocket alone carried
  24.9 Mbps on that link with BBR. Datagrams over WebTransport avoid both.
- **The third run was the worst.** Its VM waited 25 s for its host's processors, against 3 and 13 s. Its total rate fell for both
  kinds of client, and the worst second is relative to the whole run's mean, so the 73% does not show that browsers lost share.
  The run with steps that never regained its rate is not explained.
- **After a kill** the freeze is the native one, but more frames are delayed. The standby's TCP connection was idle, so slow
  start is the likely cause. It was not traced.
- **The first frame** takes 0.45 s more. In one traced run each dial took 250 ms, the client dialled a seed before its
  primary, and the first grant came 0.37 s after the activation.
- **CPU.** On loopback the gateway's sends also pay for the receiver's TCP. The system calls for a frame are those of UDP, plus a `poll`.

These runs have no `vuora check`, because the lab's clients do not speak WebSocket.
