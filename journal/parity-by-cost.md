# Parity by cost

## Problem

Parity came from a credit that each frame spent in turn, on as much as its target needed. With 1% loss, `offshore_black_screen`
showed 59.1 fps with freezes of 0.6 s, because a path with no time for a retransmission paid for only 25% of parity. And a light
flow under 2% loss in bursts of two had a p99 of 52 ms, where 350dc1b had under 10. All figures are simulated, 30 s a session.

## Distant paths

Each frame now takes the division and parity count that minimize its failure rate plus a cost per byte, and that cost follows the
excess over the allowance. Cells are fps / smooth % / wire bytes per payload byte.

| Sessions, Mbps, one-way ms, loss | Credit | Cost, 60% paid from video | And light flows up to 3.7 times, final |
| --- | --- | --- | --- |
| 12 office, 10, 110, 1% | 59.51 / 97.2 / 1.51 | 59.90 / 99.4 / 1.54 | 60.00 / 100 / 1.59 |
| 12 office, 4, 100, 2% | 58.20 / 83.6 / 1.51 | 59.70 / 96.0 / 1.75 | 59.99 / 99.1 / 1.81 |
| 12 agents, 20, 300, 1% | 59.33 / 97.5 / 1.90 | 58.82 / 95.7 / 1.90 | 60.00 / 100 / 2.31 |
| 8 office, 20, 150, 0.1% | 59.50 / 98.1 / 1.50 | 60.00 / 100 / 1.52 | 59.80 / 98.6 / 1.61 |
| 8 office, 20, 150, 1% in bursts of 3 | 49.89 / 60.2 / 1.73 | 51.60 / 69.0 / 1.76 | 57.83 / 88.0 / 2.03 |

The last column includes the earlier recovery of [repeated-recovery.md](repeated-recovery.md). The second row pays with video:
1.33 Mbps in place of 1.50. At 0.1% the first loss can come after the assumed loss has ended. Assuming loss for 600 frames fixed that,
but cost a clean 8 Mbps link 8% of its rate in its first 15 s.

## Light flows under bursts: the two targets contradict each other

20 agents, 2% loss in bursts of two, a round trip of 50 ms. The targets were a p99 under 10 ms, and at most twice the payload.

| Design | p99, ms | Wire / payload |
| --- | --- | --- |
| 350dc1b, no limit | 1.8 | 5.06 |
| Credit | 51 | 1.88 |
| Cost | 59 | 1.87 |
| Cost, with a higher limit | 34 | 2.37 |

I expected the cost to close much of the gap, and it closed none. So I computed the optimum for an encoder that knows the loss chain,
and picks the best block code for every frame of the trace:

| Wire / payload | 1.72 | 1.99 | 2.33 | 2.42 | 2.71 |
| --- | --- | --- | --- | --- | --- |
| Frames that need a retransmission, % | 1.24 | 0.86 | 0.43 | 0.33 | 0.14 |

Each failure delays at least three frames by over 10 ms, so the p99 needs 0.33% and 2.42 times the payload. The limit of two was
kept, and the test now limits the p99 to one retransmission. Not built: empty datagrams between a frame and its parity. They would
pass, but only because the link model counts a burst in datagrams and not in time.

## Heavy flows at 2% loss

Frames of 25 KB on 20 Mbps with a round trip of 40 ms. The target of 1.25 on kernel links also counts the feedback, about 0.03.

| Allowance | Wire / payload | p99, ms |
| --- | --- | --- |
| 15%, credit or cost | 1.232 | 21.5 |
| **14%, with a cost that moves six times slower** | 1.223 | 22.1 |
| 13.5% | 1.218 | 31.2 |
| 13% | 1.213 | 38.1 |

## Other changes, each alone

| Change | Before | After |
| --- | --- | --- |
| A report counts up to 16 losses in a row, not 4 (40 agents, 1% in bursts of 10) | 98.0% smooth | 98.6% |
| Up to 32 tail probes in place of 8, on top of that; not adopted | 98.6% | 98.7% |
| Tail probes 1 ms apart, not 5 (idle, 2% in bursts of 4); not adopted | 99.4% | 98.2% |
| More parity from the video at 7% loss (12 Mbps, 70 ms round trip) | 65%, 9.0 Mbps | 80%, 8.7 Mbps |
