# A rig without a relay

## Problem

With 30,000 sessions the relays ran out of descriptors, at up to 8 for each session. They carried all traffic between hosts in TCP
trunks, whose batches added up to 10 ms, and a late relay made every session on its host look late. The rig cost three times the
gateway. A test VM carries 110,000 plain datagrams a second each way, so the trunks were not needed.

## Design

Desktops and clients are the product's endpoints on the product's loop, with real TCP and TLS to the gateway. The network model
sits between each endpoint and its sockets. A process's clients share a few UDP sockets, which it polls every half of the shortest
one-way delay. No sender pays for a wake-up, and nothing is delayed, because the model counts from the kernel's timestamp. A datagram
reaches its client with the modelled arrival time, so a late client no longer looks like jitter to the capacity estimator.

### Who counts the datagrams

| Option | Verdict |
| --- | --- |
| The clients' shared sockets | Used on one machine, where arrival and departure are the same moment. Between hosts, a receiver that loses 15 ms would stamp 15 ms of traffic alike, and break `flow_burst` falsely. A loss between hosts would break `ledger_sent`. |
| A wrapper of `sendmmsg` in the gateway | Not built. It needs no privilege, but dies with the gateway and shares its faults. |
| **A packet socket on the gateway's host** | Used between machines. It needs `CAP_NET_RAW`, and took about 0.01 ms of CPU time for each session-second under load. |

With the packet socket, the clients still count arrivals. The difference is the loss between the hosts, dated by the gaps in the
cleartext sequence numbers. It is a true cause for `network_loss`, and excuses nothing.

Tunnelled datagrams are counted where the client reads them. **Two wrong guesses:** that a closed connection gets none, which one
run of 46 sessions refuted at once, and that one second of lingering would do. In an overloaded run, 1,371 of 7,201 flows then
lacked datagrams, and the checker blamed the ledger. A closed connection is now read until the gateway closes it.

That is not enough on a congested network. In a run on 12 VMs that lost a tenth of its datagrams, 1,354 of 9,601 flows had fewer
datagrams on the wire than in the ledger, and `flow_burst` showed bursts of 344 ms. Four of five examples lacked two
datagrams of 109 bytes, the size of a tunnelled echo, and the bursts had rows 2 µs apart, which the packet socket would have joined. So
the tunnel is the probable cause: TCP delivers late and at once, and a reset discards what it still holds. The packet socket
cannot help, because it sees TCP's schedule and not the gateway's. The clients now record when a tunnel is in use. A failed burst or
ledger case of such a flow is inconclusive and makes the run invalid, so the run neither passes nor blames the product.

### What only the relay can judge

| Needs | Because |
| --- | --- |
| A slower real uplink, and the delay in a full uplink's queue | One queue is shared by all clients of a gateway. The relay therefore stays the default for `storm.toml` and `full_gateway.toml`, whose p99 would otherwise gain from the rig. |
| `receive_buffer_kb`, and overflow in a paused client | Each client has its own socket. |
| `block_udp` | The relay reads the tunnel's kernel timestamps. A client's reads would invent bursts. |

## Cost

One gateway for 10 s, with logins over 2 s and a one-way delay of 20 ms, on an otherwise idle 32-core EPYC VM. The old build is
779f3ced. Builds alternated, three runs each. Figures are CPU seconds from the `processes` table: median (range). All runs passed
`check`, except the old build's third run of 2,400 sessions, which was invalid and is the top of its ranges.

| Load | Build and mode | Desktops, clients and relay | Ratio | Gateway |
| --- | --- | --- | --- | --- |
| 1,000 `call_center` | Old | 60.0 (60.0-60.4) | | 20.3 (20.2-20.3) |
| | New, `relay` | 58.8 (57.4-59.8) | 0.98 | 20.0 (19.5-20.3) |
| | New, `direct` | 28.6 (27.4-30.4) | **0.48** | 18.2 (18.0-19.2) |
| | The same with the heap on huge pages | 28.0 (26.9-31.3) | 0.47 | 18.7 (18.6-20.7) |
| 2,400 `call_center` | Old | 123.3 (122.3-133.5) | | 47.8 (47.6-54.6) |
| | New, `direct`, huge pages | 70.7 (70.6-73.7) | **0.57** | 43.8 (43.3-46.9) |
| 1,000 `video` | Old | 73.1 (70.4-75.4) | | 31.3 (30.1-32.3) |
| | New, `direct`, huge pages | 52.6 (50.6-53.0) | **0.72** | 30.5 (30.2-32.0) |

- **All of the gain is the rig's.** The new build with the relay costs what the old one did. The gateway's 9% for light sessions is
  the rig's too, so gateway costs must be compared in one mode.
- Half of the gain at 1,000 light sessions is the relay itself. The rest is in the endpoints' processes: half as many threads, shared
  sockets, and state in memory in place of a mapped file for each session. These three were not measured apart.
- Huge pages gained nothing outside the range, and were removed.
- The light p99 was 2.4 ms in both modes with 1,000 sessions, and 2.7 against 2.9 ms with 2,400.
- **The goal of one half is missed for 2,400 sessions and for video.** A profile under load has no peak. A desktop spends 30% in
  `sendto`, which includes the gateway's receiving on loopback, and over half in user space with no function above 3%. A client spends
  13% on UDP, 11% on the cipher and about 15% in the model. The next gain needs fewer TCP sends from the desktop, or endpoints that
  touch less memory for a frame.

## What a run without a relay cannot decide

Without a relay, a tunnelled datagram is counted when its client reads it, so a burst that only the tunnelled bytes put over
the limit is inconclusive, and makes the run invalid too. So does a difference from the ledger that the tunnel can have held: three
challenges for each datagram that the client sent there, or 256 KB once it has answered one, and an excess on the wire within what the kernel refused while the host's device dropped packets.
