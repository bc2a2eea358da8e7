# A reserve for reliable channels

## Problem

Segments of a reliable channel left only when the content rate had paid for all other traffic, and no frame waited. An encoder
that uses its whole target leaves no such moment, and one that ignores targets leaves none at all. In a simulation with constant
60 KB frames, three of seven groups read 0.00 Mbps: an adaptive encoder on 1 Mbps, and fixed encoders limited by the link and by
the uplink. `check` passed, because no clause judged progress.

## Design

The reserve is counted in bytes, not as a rate: while segments wait, every 19 bytes of other traffic earn them one. So it holds
whatever limits the flow, be it the link, the share or a token, and needs no timer. A segment that leaves in idle time pays too,
so a transfer that already has 5% never precedes a frame. The reserved bytes count as overhead in the rate target.

| Group, one simulation | Read Mbps, before and after | Frame p99 in ms |
| --- | --- | --- |
| Adaptive, 16 Mbps link | 0.79, 0.81 | 15.4, 14.7 |
| Adaptive, 1 Mbps link | 0.00, 0.04 | 16.0, 22.8 |
| Fixed, 16 Mbps link | 0.00, 0.61 | |
| Fixed, limited by the uplink | 0.00, 0.60 | |

The third group's keyframes barely fitted, and its shown rate halved until the frame queue's forecast subtracted the reserve.

## The wait behind a loss

The clause `no_starvation`, first with a limit of 3 s, then failed 23 of 1,500 difficult seeds. Most were one lost segment: the
desktop keeps 40 segments in the gateway, and its retransmission waited behind them for 3 to 7 s at 5% of a slow link.

| Change | Those 23 seeds that fail |
| --- | --- |
| The gateway holds 30 ms of the link | 13. The desktop kept refilling the queue, so the retransmission was dropped too. |
| Instead, the desktop keeps at most 250 ms in the queue; the limit is 5 s | 3, with waits of up to 11.7 s |
| And the gateway holds 60 ms, and the retransmission timeout stops at 1.25 s | 2 of those 3, with 5.2 and 6.2 s |

The limit of 5 s is that of a first picture. At 3 s the clause failed links that carried their reserve, but lost a segment twice.

## The start of a transfer on a busy link

21 of 20,000 difficult seeds still failed, nearly all in a session's first seconds. The gateway had admitted the first 20 segments at the 30 Mbps
that an unmeasured path assumes, and then sent them at 5% of about 1 Mbps.

| Change, cumulative | Those 21 seeds that fail |
| --- | --- |
| A segment is also lost a quarter of a round trip after a later one of the same burst arrives, and the oldest ignores the window | 18 |
| The gateway discards the end of its queue when the link's rate falls steeply | 10 |
| The retransmission timeout does not back off, and the smallest queue is 4 KB in place of 8 | 6 |
| While the oldest segment is lost for the second time, no other leaves | 4 |

I had expected the first to suffice, but the retransmission then waited behind the same queue. The back-off protected nothing, because the lowest rate
is five segments a second anyway.

## Open

- A thin upstream that 500 to 1,000 input events a second and a call keep full can drop the channel's larger datagrams for 5 s.
- In an office with under 0.7 Mbps for each session, the reserve carries two segments a second, so three losses of one segment take 5 s.
