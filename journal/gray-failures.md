# Gray failures

## Problem

Only silence moved a session. A gateway that stalled for 400 of every 500 ms, flapped, or lost 20 to 50% kept all its
sessions. They must leave within 3 s, but a user's own bad link must move nothing. Figures are simulated.

## Who judges loss

| Option | Result |
| --- | --- |
| The gateway, by its mean loss | Rejected on paper. It cannot tell its uplink from users who all have lossy links, and an idle gateway looks perfect. |
| Each client, by video loss against its standby's heartbeats | Rejected on paper. Queues and policers drop video more often than small datagrams. |
| Each client, by equal probes to both gateways | Rejected on paper. Four standard deviations need 160 to 290 pairs, so 1,000 sessions would send 400,000 messages a second. |
| **Equal probes, pooled by the gateway, started by its mean loss** | About 670 probes a second for any number of sessions. Ten sessions resume 1.17 s after 10% loss starts, and a single one after 1.76 s. |

The first version moved sessions without a fault in 6 of 500 search seeds, all with policers or full queues. Echoes
that the pacer had packed into one datagram each counted as a loss, and a full queue drops more of the primary's probes.
Counting datagrams, and skipping probes that met a queue, together left none. The second rule then hid 17% of uplink loss
from clients with a full upstream (seed 2000000001336), so it now applies to each direction separately.

A gateway's only session, on a 4 Mbps link with 2% loss and 150 ms of one-way delay, must supply all probes itself.
The 3 s target is still missed there. Seeds 1 to 30 that resume too late after 10% of uplink loss starts:

| Probe rate | Late seeds | Worst resume |
| --- | --- | --- |
| A tenth of the link, at least 5 ms apart | 20 | Four had not resumed when the run ended. |
| Half of the link's unused rate, 2 ms apart, with echoes 3 ms apart | 9 | 3.8 s |
| The same, with probes and echoes 3 ms apart | 13 | 4.2 s |
| **The same, with both 2 ms apart** | 5 | 3.4 s |

## Ingest

TCP turns loss into stalls, which a desktop sees as late echoes. Ten sessions, 10% loss:

| Version | Worst resume: idle, call center, video |
| --- | --- |
| Each desktop reports its stalls beyond the longest one | 1.9, 1.9, 3.2 s. A heavy stream's report waited behind its own backlog. |
| The desktop also leaves by itself after 600 ms of stalls | 1.9 to 3.2, 1.9, 1.4 s. Light streams rarely stall twice in 2 s. |
| **The gateway requires two separate stalls, of any desktops** | 1.6, 1.6, 1.6 s |

When all three gateways lose 10%, ten sessions should stay. This target is missed. Moves in 16 s:

| Design | Moves |
| --- | --- |
| Subtract the standby's stalls from the report | 37 |
| Each gateway judges itself, and refuses moves while degraded | 7 to 14 |
| Space the probes so that each loss costs a timeout | 18 to 20. My guess was wrong: other writes repair the loss first. |
| Require nine prompt probes from the destination | 11 |

The last three differ by little more than chance. Some moves remain necessary: a stream that is silent for 1.5 s looks
like a dead gateway, which must be left within 2 s. The kernel's retransmission counters would be a better signal,
but the lab's link model does not produce them.

## Stragglers on loaded gateways

In real runs of `failover.toml`, the last session left 0.4 to 1.8 s after the median, once after 3.5 s. A standby's refusal of a
balancing move also excluded it from the move off a degraded gateway, for up to 2 s. A refusal now applies only to its own kind.

## Balancing

Gateways exchange no load figures, because a stale figure sends a herd to one target. The destination decides on each
reservation, from its peak load of the last 2 to 4 s plus what it has admitted. After a rolling restart, 18 of 40
designers move to the empty gateway, each once, with a gap of at most 86 ms. Switching at the keyframe needs only one live
epoch at the client, unlike the design that failover-detection.md rejected.
