# Sequential tests for gray failures

## Problem

With the design of gray-failures.md, 18 of 5,000 seeds of the widest range broke `resume_time` or `failover_cause`. Most had
a gateway with one to three sessions. Figures are simulated unless they say otherwise.

## Uplink loss

| Cause | Change |
| --- | --- |
| Probes that met a queue were skipped. Jitter, a longer route and a thin upstream look like a queue, so those sessions never left. | No probe is skipped. |
| Both gateways' echoes left in a fixed order, and an office's clients shared one schedule. I take that to be why a full queue dropped one gateway's more often. | Each gateway sends probes at random phases. |
| Each probe needed a request, which a thin upstream cannot carry. | One request starts 300 ms of probes, of 103 bytes each. |
| A static screen gets four datagrams a second. At 10% loss, none is lost in 2 s with a probability of 43%. | A gateway with few sessions adds seven probes a second, which is all that 20 kbps allows. |

These changed together with the test, which became a CUSUM of the likelihood ratio for each direction. Together they took
seeds with uplink loss or a flapping link from about 2% failing to 0 of 1,050. I did not measure each alone.

A test in each session was rejected on paper again: 1,000 sessions would each need the probes that they now share, and the
pooled test is the same test when a gateway has one session. It would start about 0.45 s sooner at 150 ms one way.

For a lone office session at 4 Mbps, 2% loss and 150 ms, a threshold of 13 with a loss ratio of 9 left 2 of 8 seeds late
(worst 3.4 s). A threshold of 10 with a ratio of 7, and slightly more probes, left none (2.6 s). Lossy links keep a threshold of 15.

What went wrong on the way:

- Probes of 10% of the link broke `fair_share` after each NAT rebinding. They now take 4% unless they are being lost.
- Without the queue rule, an uplink whose capacity fell overflowed for long enough to be judged lossy, in about 0.6% of seeds,
  and every session left. Loss behind a queue must now be proved again 0.9 s later.
- A paused client's full socket dropped only its primary's probes.
- Leaving out unsettled gaps, so that reordering starts no comparison, hid whole cuts. It was reverted.
- Requests every 250 ms never met a cut that came every 500 ms. Their interval now varies.
- A fault that came every 8 s drew sessions back by balancing, 21 moves in place of 5. A recovered gateway now keeps testing
  itself, and refuses balancing moves for 20 s.

## Ingest

A static stream took up to 2.2 s to stall for the first time. A heartbeat that is 12 ms late now starts probes every 10 ms, and
a lone session resumes in at most 2.2 s.

Those probes made real TCP repair its losses without a timeout: 12% loss towards the desktops then took 4.2 s in the audit.
With the kernel's retransmission and out-of-order counts it takes 1.3 s, and 1.2 s in the other direction (one real run each).
The stall rule remains, because a flapping link or a proxy gives stalls and few retransmissions.

When all three gateways lose 10%, ten call-center sessions should stay:

| Design | Moves in 16 s | Seeds with a picture over 2 s old |
| --- | --- | --- |
| Nine prompt probes from the destination | 4 to 5 | 3 of 3 |
| 400 ms of prompt probes, no stalling streams at the destination, and a new stream to the same gateway in place of a move | 0 | 8 of 8 |
| **The same, with keyframes of at most 8 KB** | 0 | 5 of 8 |

`picture_age` is still missed there. Such a stream carries about 1 Mbps and stalls for most of the time, on any gateway. Only
an ingest transport without TCP's 200 ms timeout would remove that.

## Heartbeats and herds

A gateway with hundreds of sessions has enough evidence from rarer heartbeats, so its static screens send one every 470 ms in
place of 250. That takes a primary connection from 18 messages a second to under 11. A silent kill then takes up to 1.27 s to
survive, and 10% loss 2.8 s. With 40 static sessions the same interval took 3.3 s and hid a flapping ingest altogether, so the
interval grows with the session count.

On 13 hosts, the survivors of two kills spent 0.8 core each on the handshakes of new standbys. Those dials are now spread over 3 ms
for each session of the primary, up to 3 s, and a dead standby no longer makes an endpoint probe its primary at 50 ms. The gain
of these two changes has not been measured alone.

A streaming tunnel sends a heartbeat every 100 ms. After a cut at 4 Mbps and 2% loss, the worst resume of 16 seeds fell from
2.15 to 1.87 s.
