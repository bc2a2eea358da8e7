# WebTransport in the gateway's workers

## Problem

Over [a WebSocket](browser-websocket.md), a browser got 7 to 13 of 25 Mbps at 2% loss, with a p99 of 83-89 ms against 9 ms.
The ledger missed 3 to 9% of the link's bytes. WebTransport gives a page datagrams, but inside QUIC, which has its own
congestion control, timers, packets and connection ids. Each of those conflicts with a part of the gateway.

## Congestion control

A prototype sent 25 Mbps with 300 KB bursts through ngtcp2, at 2% loss and 40 ms:

| Controller | Mbps | p99 of the added delay, ms |
| --- | --- | --- |
| CUBIC | 2.9-3.5 | 251 |
| BBR | 24.3-24.4 | 49-50 |
| Reno, nominal packet size 65,527 | 24.4 | 80-81 |
| Reno, nominal packet size 2^24 - 1 | 24.3-24.4 | 0.9-1.3 |

The last has a minimum window of 33 MB. ngtcp2's pacer starts only with a call that the gateway never makes.
`CongestionControlNeverHoldsADatagram` sends 100 Mbps through 10% loss and an outage, and permits no refused write.

## Wire bytes

Both ends must know a datagram's wire size before it is sealed, and the ledger must equal a capture.

| Option | Verdict |
| --- | --- |
| The least overhead (23 bytes, or 26 for Firefox), and ACK frames in packets of their own | The size differs by browser, so the header needs a field. Up to 40 more sends a second, outside the pacer, each with a timer. |
| A separate ledger column for QUIC's packets | `sent` would not equal a capture. |
| QUIC's packets in the session's sequence numbers | The client never sees them, and would report them as lost. |
| **Every packet padded to its datagram plus 40 bytes** | One constant, and ACK frames travel in what would be padding. It costs 1.1% of the rate beside the first option, and 2.8% beside UDP. |

ngtcp2 1.11 cannot pad, so the encryption callback appends the zeros. A session that has got a packet and sent nothing for
40 ms sends an empty datagram. A worker therefore has no QUIC timer, and sends only inside the scheduler's send call.

What remains is the handshake, and an ACK frame with too many gaps. Those packets have their own counter in the record.
Counting all of them as `unknown` would have shown drops on every clean connection, so the gateway reads the browser's ACK
frames while one is unconfirmed. A Retry is remembered in a fixed table, so that the connection's record gets it too.
A handshake that never leads to an authentic datagram belongs to no session, and is in no record.

## Steering

The kernel selects a worker by bytes 1 to 8 of a packet. A connection id is chosen before the session is known.

| Option | Verdict |
| --- | --- |
| A port for each worker | Firewalls that allow only 443 would block it. |
| A connected socket for each browser | Before Linux 6.13, each packet to the port searches all of them, also a native client's. |
| New connection ids after the first datagram | ngtcp2 cannot make the peer retire the old one. |
| **Forward to the owner's inbox** | One lookup and one copy of a small packet. The kernel's arrival time goes with it. |

## Certificates

Chromium's QUIC accepts only public authorities, so neither a company's own nor `vuora cluster` could use the WebSocket's
certificate. A page can instead name the hash of a self-signed one that is valid for at most 14 days. The gateway sends two
hashes as the WebSocket's first message, under the outer TLS. That also tells the page that WebTransport is on.

## Admission

The page opens WebTransport only after the handshake inside its WebSocket, so a refused or redirected dial costs no QUIC
handshake. Every connection gets a Retry. A Retry only under load would save a round trip, but needs a second table of
connection ids, and ngtcp2 demands one anyway if the two packets of Chromium's ClientHello are out of order.

The HTTP/3 request is not parsed, since it has no authority. A worker holds at most 64 connections without an authentic datagram,
and 4 for each session. A connection ends if ngtcp2 allocates over 256 KB before its first datagram, or 5 MB later.

The first version counted no packet with a known connection id as rejected, so a second source port could flood a worker without
starting the flood filter. The worker that reads the socket now limits each connection's packets by source. In a flood of
200,000 first packets a second on loopback, the acceptor answered 76,000 with 0.55 cores, and the worker rejected the rest.

## The library: two wrong guesses

The first version used Debian 12's ngtcp2 0.12.1, which needs no download. It streamed, but it always lets the peer clear the bit that tells
QUIC from native datagrams, and it aborted when an allocation failed. Then the fuzzer made it abort within seconds: a peer
that changes its address and changes it back reaches an assertion if MTU discovery is off. A NAT can do that by accident.

The second guess was that 1.11 had fixed this. It has the same assertion. So ngtcp2 now sees one constant path, and the session's
own challenge validates a new address, as for a native client. 1.11 stayed, because its change log has other such fixes, and
Debian 13 patches it. Its assertions stay enabled.

With the library instrumented too, `quic_frames` then ran 310,000 handshakes with changed frames, and `quic_packet` 5.6 million
packets, with no finding.

## Measurements

`docs/browser.md` has the ranges. The three runs, in order, beside the WebSocket's of 260d880:

| Case | Native | WebTransport | WebSocket |
| --- | --- | --- | --- |
| 25 Mbps at 2% loss: Mbps | 25, 25, 25 | 25, 25, 25 | 6.9-13.4 |
| The same: p99, ms | 9.4, 9.4, 9.3 | 17.5, 14.8, 14.7 | 83-89 |
| The same: p50, ms | 9.1, 9.0, 9.0 | 10.9, 10.8, 10.7 | |
| The same: the link's bytes over the ledger's | 1.0001 | 1.0001 | 1.08-1.09 |
| 12 Mbps at 2% loss: p99, ms (WebRTC: 42, 49, 60) | 31, 33, 12 | 21, 35, 34 | 76-79 |
| Steps: Mbps | 11.3, 11.1, 11.2 | 10.0, 9.5, 11.9 | 6.0-11.4 |
| Steps: time to regain the rate, s | 5.6, 6.0, 5.8 | 7.6, 8.8, 2.3 | 2.8 to never |
| Steps: p99, ms | 135, 158, 158 | 185, 140, infinite | Infinite |
| Kill: freeze, ms (see below) | 88, 88, 88 | 105, 106, 106 | 81-84 |
| Kill: p99, ms | 10, 13, 12 | 17, 14, 15 | 72-86 |
| 200 sessions: CPU, browser over native | | 1.53, 1.56, 1.71 | 1.81-1.96 |
| 200 sessions: p99, ms | 3.0, 3.0, 3.0 | Infinite, 48, 14 | 6.0-9.7 |
| 400 mixed: worst second, % of the native mean | | 54, 62, 89 | 73-94 |
| 400 mixed: Mbps of all sessions | | 406, 475, 455 | 433-504 |

- **Wire bytes.** The link's count includes the TCP stream. `test_wire_bytes.py` finds the UDP packets equal to the ledger, to the byte.
- **The p99 at 2% loss** misses by 0.3 to 3.1 ms. The browser adds 1.5 ms to the median on any link. A page has no kernel timestamps, and the rate
  controller saw a timing error of 1 to 4 ms against 0.1 to 0.5 ms. How much of the tail that causes was not traced.
- **At 12 Mbps** the native client misses half of WebRTC's p99 in two runs too. About 1% of the frames probably wait for a retransmission, so the p99 jumps.
- **Steps.** The time to regain the rate decides the mean. The native client took 2.9 and 8.9 s in two other runs. In the slow runs that were
  logged, of both clients, `RiseTester` never started.
- **The kill's** 105 ms were the rig's. The dead gateway's ICMP error bypassed the link's delay, and Chromium closed QUIC with 20 ms of
  datagrams in flight. With ICMP delayed too, three runs on a busy machine gave 88, 89 and 152 ms, against 85, 88 and 213.
- **Many sessions.** The browsers share the gateway's VM, and their results follow its wait for the host's processors: 61, 29 and 9 s.
  A page gets each datagram as an event, and a WebSocket a whole burst, so they probably lacked CPU time. The mean payload of 96.6% is
  near the 97.2% that equal wire shares give. The worst second needs browsers on another host.
- **Firefox 153** showed 24.8 Mbps at 2% loss, with a p99 of 78 ms, in one run on an overloaded machine. Safari was not tried.

The lab's clients do not speak QUIC, so these runs have no `vuora check`. In a simulator that was patched to give every client
the 40 bytes and the empty datagrams, 2 of 1,000 ordinary seeds and 9 of 1,000 difficult ones failed, against 2 and 4 without. All 20,000
difficult seeds fail at 0.7% without it. The clauses were `pacing_rate`, `picture_age`, `fair_share` and `no_starvation`.

## The slow return after a capacity step

A trace of the controller's state in `steps_25`, every 250 ms, showed two causes. Neither belongs to WebTransport.

- **Browser.** In the dip, the flow keeps trying up to 1.2 times its proven rate. `DelayEstimator` modelled the flow's own queue at that trial
  rate, so the queue of a failed trial counted as another flow's. A native client's exact timestamps correct the rate first. A page's are
  0.3 to 2 ms off, so the share limit fell to 3.6 Mbps, and any share limit prevents rise tests. After a fall, the model now drains at the proven rate.
- **Native client.** `tbf` has a bucket, which passes the frames undelayed at any higher rate. Only a timing error counted as hiding a rise, so no
  test started, and the rate grew by a third a second. Undelayed trains now count too.

The simulator shows both once the link has `shaper_burst_kb`. Its dips had none, which is why they were missed.

| Case | Before | The first change | Both |
| --- | --- | --- | --- |
| Chromium on a busy machine: time to regain the rate, s | 9.5, 11.6 | 2.4, 2.8, 5.2 | |
| The same: Mbps | 8.2, 9.3 | 10.3-11.9 | |
| Simulated `steps_25` with a 4 KB bucket, Mbps in the 9 s after the dip: no jitter | 14.1 | 14.1 | 15.8 |
| The same with 1 ms; 2 ms of jitter | 7.8; 7.9 | 14.5; 14.3 | 14.5; 14.3 |
| 450 random dips of one session: mean Mbps; failures | 6.90; 43 | 7.26; 42 | 7.31; 38 |
| 150 of four sessions on one link | 8.96; 40 | 9.27; 38 | 9.25; 39 |
| 150 with a bucket and at most 0.1 ms of jitter: mean Mbps; median p99, ms | | 6.96; 32.6 | 7.43; 33.7 |

The random dips fall to 1.5 to 8 Mbps, and their failures are `pacing_rate` and `picture_age`. Of the first 1,500 ordinary and 3,000 difficult
seeds of the fault search, the same 3 and 12 fail before and after.
