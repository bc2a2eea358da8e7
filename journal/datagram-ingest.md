# Datagrams between desktop and gateway

## Problem

A light frame cost the gateway an `epoll` event, a `recv` call and, for most frames, a TCP acknowledgment: 17% of its samples.
Hosts that carry 100,000 packets a second [collapsed under those packets](twelve-hosts.md). And at 10% loss between desktops and
gateways, TCP's timeouts froze pictures for seconds.

## Design

`IngestChannel` lies below the messages. It numbers each one, sends it in datagrams or on the stream, and restores the order. So no
other code knows how a message travelled.

| Question | Choice | Rejected |
| --- | --- | --- |
| What may take datagrams | Every message | Only frames, cursors and updates, unreliably. Each would need its own recovery, and its own order against `Activate` and `LossNotice`. |
| Order between the two | One sequence; the receiver holds early messages | Repeating the unacknowledged datagrams on the stream before each large frame. It needs no buffer for the stream, but a heavy session would send each cursor twice. |
| Acknowledgments | The replay window's 64 bits, in every datagram. Each message says how long the peer may wait for a message of its own. | One for each frame, which is what TCP costs. The client path's `Feedback` and `SentHistory`, which keep arrival times and ledger counts for a rate controller. |
| Repair | In datagrams | On the stream, as the prototype had it. The stream is what stalls under loss. |
| Large frames under loss | In datagrams, also those that the stream already holds | Leaving them on TCP, which delivers 30 segments a frame [seconds late](ingest-loss-model.md) at 10%. |
| Path validation | The source must be the stream's IP address, which TCP has validated. A padded probe confirms each direction. | `PathValidator`. It serves clients that change their address, and a desktop does not. |
| Port | The desktop port | The client port. A desktop may not reach it, and a flood from the internet would then drop frames. |
| Overflow of the gateway's socket | A flag in each header. The desktop then takes the stream, and neither end counts a loss. | Treating it as loss, which would move large frames into the socket that has just overflowed. |

There is no congestion control beyond a window of 48 datagrams. The encoder's target bounds the rate, and a fragment that is lost
12 times ends the use of datagrams.

The gateway's health monitor counted TCP's retransmissions and the stalls that they cause. Datagrams repair a loss too quickly for a
stall, so their exact loss counts now go into the same estimate. A gateway with 10% loss is still left within 3 s.

## Delay must add no packets

The first version probed after twice the minimum round trip and 25 ms, and copied everything to the stream after 150 ms without an
answer. One gap in the nonces also moved large frames to datagrams. On 24 virtual machines with 20% stolen time and no loss, a gateway
then sent 163 packets for each session-second, against 168 with TCP alone, so the saving was gone. I had designed for loss, and tested
no delay.

| Now | Why |
| --- | --- |
| The timeout includes the peak lateness of recent acknowledgments, and probes back off exponentially. | With 40 stalls of 20 to 150 ms, or up to 1 s of one-way delay, the desktop sends under 3% more packets than messages. |
| The path fails only if a probe on the stream is answered and the datagrams are not. | No timeout can tell a late peer from a blocked path. A late peer now gets no copies. |
| A datagram counts as lost only if it is still missing 10 ms later. | Reordering would start the health monitor's probes. |
| An end without a path answers at most five probes a second with its own. | Two late ends answered each other for ever, which kept the socket of a gateway on one core full. |
| Large frames leave the stream only once it has stalled. | A host that drops packets for overload must not get more of them. |

## Checkpoints

A checkpoint left when a frame arrived, so it did not count that frame. With a client over 45 ms away, whose reports are too slow for
promise 4, that took one for every second frame. On a gateway with over 32 sessions it now follows the burst, and every fourth
frame suffices.

A client within 35 ms replicates the counts by itself. So a light session with steady frames asks for an echo within 160 ms in place
of 75, which halves its updates to 7 a second. The cost: it notices a dead gateway 83 ms later, and 100 sessions resume from a cut in
780 ms in place of 700. Distant clients, and gateways with at most 32 sessions, keep the old interval.

## Packets

`benchmarks/packet_count.py`, with 100 sessions on two gateways and no offloads. Each cell is packets for each session-second, before
and after, and includes the standby.

| Sent by the gateways | `idle.csv` | `call_center.csv` | `static.csv` |
| --- | --- | --- | --- |
| Frames to the client | 67, 67 | 86, 86 | 0 |
| Padding | 6.6, 6.5 | 4.4, 6.1 | 0 |
| Echoes, keepalives and records to the client | 6.9, 6.9 | 6.9, 7.0 | 7.2, 7.0 |
| Updates to the desktop | 15.8, 7.6 | 15.9, 8.1 | 5.0, 4.9 |
| TCP acknowledgments to the desktop | 33.8, 0.2 | 34.9, 5.4 | 6.0, 0 |
| **All** | **130, 88** | **148, 113** | **18.2, 12.0** |
| Received, all | 88, 90 | 107, 107 | 13.1, 12.8 |

With jumbo frames, TCP carries any light frame in one packet, so a gateway then receives a fifth to a third more than before.

The size limit mattered more than I expected, because Linux acknowledges nearly every segment of a stream that is mostly idle. For
`call_center.csv`, a limit of 4 datagrams left 14 acknowledgments. A limit of 12 within a budget of 2 Mbps and 100 ms left 19, because
scrolling exhausts that budget. With a budget of 1 s, 5 remain.

## Loss

Simulated: 30 sessions on 3 gateways that all lose packets from second 4 of 14. Each cell is before, then after.

| Trace | Loss | Smooth seconds, % | Longest freeze, ms | p99 delay, ms | Broken clauses |
| --- | --- | --- | --- | --- | --- |
| `call_center.csv` | 1% | 99.4, 100 | 200, 67 | 8.7, 8.7 | 0, 0 |
| | 10% | 16.4, 100 | 2,836, 137 | infinite, 50 | 1, 0 |
| | 30% | 9.1, 92.7 | 9,996, 241 | infinite, 112 | 3, 0 |
| `designer.csv` | 1% | 99.4, 99.4 | 223, 223 | 12.0, 17.8 | 0, 0 |
| | 10% | 9.1, 93.0 | 7,037, 950 | infinite, infinite | 1, 0 |
| | 30% | 9.1, 76.4 | 10,000, 1,048 | infinite, infinite | 3, 0 |

The first version, which reacted sooner, had 99.7 and 94.2% at 30% loss.

A heavy session still freezes once, at the start of the loss. It has sent few datagrams until then, so it learns of the loss late.

## The resulting rules

| Situation | Messages travel |
| --- | --- |
| Usually | In datagrams of at most 1,452 bytes if they need at most 2 of them, or 12 in a session under 2 Mbps. Larger ones take the stream. |
| Loss has stalled the stream, and a datagram was lost within 2 s | All in datagrams, 48 at a time, because TCP's timeouts would freeze the picture |
| The stream answers a probe and the datagrams do not, as behind a firewall, another source address or an MTU too small for 1,200 bytes | On the stream, until a datagram is answered |
| The gateway's socket overflowed within 1 s, or the gateway asks for batches | On the stream |

## The bottleneck of a stalled stream

`desktop_link` rested on the delay of heartbeats, which now pass a stalled stream in datagrams. With 35% loss of the desktop's TCP segments, status said `encoder` in 14 and 15 of 20 seconds, while a third of the frames
were lost. A second now also counts as `desktop_link` if frames expired, nothing else explains that, and the connection has just lost or delayed a packet. An expiry alone would blame the link for a slow encoder.
