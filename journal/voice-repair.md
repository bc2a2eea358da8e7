# Repairing voice within 40 ms

## Problem

Audio was sent once. At 2% link loss it lost 1.2 to 2.3% in each direction, while video lost nothing. The goal is under 0.1%,
also in bursts, with at most 40 ms of added delay.

## Options

| Option | Verdict |
| --- | --- |
| Retransmit on a report | Needs a round trip under about 30 ms, and the copy meets the same burst. Not built. |
| Copy the last two frames into each packet | The second copy is exactly 40 ms late, so any jitter breaks the limit. Calculated for a light session: 0.09% in bursts of 2, 0.33% in bursts of 3. |
| Parity over several frames | A block of two frames already spans the whole allowance. Not built. |
| Copies within 37 ms, as many as the measured bursts need | Chosen. |

The link model counts a burst in datagrams, as netem does. A frame is lost with probability `p * c^k`, where `c` is the chance that
a loss continues and `k` packets follow it in time. The receiver counts lost packets and runs, and the sender solves for `k`.
More packets raise the measured `c` towards the link's own, and the iteration converges. Every packet starts at the oldest
frame in the window, so the receiver delivers in order with no buffer and no timer.

The first seconds matter: a 60 s call may lose only three frames. So the gateway's estimate of the downstream loss is the prior
for both directions, and the first losses are taken as bursts of four.

## Results

Simulated, 10 sessions of 30 s in each row, 160 bytes at 50 Hz, 20 ms one way. Before, every lossy row at 2% lost 1.2 to 2.3%.

| Link | Lost down, % | Lost up, % | Downstream Mbps, before and after |
| --- | --- | --- | --- |
| Clean | 0 | 0 | 0.94, 0.95 |
| 0.5% random | 0.01 | 0.01 | 1.28, 1.52 |
| 2% random | 0 | 0 | 1.36, 1.63 |
| 2%, bursts of 2 | 0 | 0.03 | 1.51, 1.88 |
| Bursts of 3 | 0 | 0.01 | 1.50, 2.02 |
| Bursts of 4 | 0.05 | 0.11 | 1.47, 2.16 |
| Bursts of 5 | 0.05 | 0.17 | 1.48, 2.22 |
| Bursts of 8 | 0.25 | 0.47 | 1.46, 2.26 |
| Bursts of 3, static screen | 0.06 | 0.05 | 0.13, 0.84 |
| Bursts of 3, 100 ms one way | 0 | 0.04 | 6.93, 7.32 |
| Bursts of 3, 4 Mbps down and 1 up, full of video | 0 | 0.12 | 3.75, 3.75 |

The p99 delay is 20 ms over the path's, and the highest 37 ms. On the last row's upstream it is 56 ms, because the rate limit
finds the capacity only by a queue.

From bursts of 4 on, the 0.9 Mbps limit binds: about 12 packets fit the window, and `2% * 0.75^12` is 0.06%. The downstream does
better because video datagrams count in the burst too. A wrong guess was that the limit skipped the last copy, which gains the
most. Giving that copy priority changed bursts of 4 from 0.16 to 0.11% upstream, which is within the noise.

## What is the rig's

Packets between the first and the last copy help only where a burst is a number of datagrams. A burst that is a length of time is
covered by the last copy alone if it is under 37 ms, and by nothing otherwise. The sender cannot tell the two apart cheaply, and
then spends its allowance without gain. That allowance is bounded by the rate target, the queue delay, and the gateway's CPU
time: while the gateway batches cursors, only the copies that need no further packet remain.
