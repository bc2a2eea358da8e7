# What a transfer costs video

A transfer may raise its session's frame p99 by 5 ms, and that held only on a clean link. Running each link with and
without a transfer showed a worse fault: office video on 5 Mbps fell from 2.07 to 1.19 Mbps. The first guess was the
upstream queue delaying feedback, but the controller's rates were right. The gateway counted the waiting segments as video
backlog, and cut the encoder's target to drain them.

| Change, in simulations of 18 to 25 s | Rise of the p99, before and after |
| --- | --- |
| Segments are not video backlog | Office on 5 Mbps: 28.0 and 0.8 ms. Call center on 20 Mbps: 6.6 and 0.9 ms. The rate controller also changed between these runs. |
| Background turns do not advance the tag that ranks frames | Four transfers that fill the uplink: 14.7 and 4.2 ms, measured with the first change. |
| Up to 10% of headroom while the path has jitter or a queue | 150 ms with 3 ms of jitter: 14.0 and 1.7 ms. Transfers lose 4 to 10%. |
| A fixed 7% of headroom | The same gain, but idle clean links pay it too. Not used. |
| Bursts of 1 ms in place of 2 | Too short to measure the link: the estimate rose 10% above its capacity. Not used. |

With the first three, and 100 Mbps offered in each direction, in one simulation each:

| Case | Duration | p99 without and with, in ms |
| --- | --- | --- |
| Office on 20 Mbps, moving 1.17 GB down and 1.57 GB up | 760 s | 16.33, 17.17 |
| Another session beside it | 760 s | 16.31, 16.31 |
| Office at 150 ms with 3 ms of jitter | 200 s | 18.26, 19.10 |
| Office with 5 ms of jitter | 200 s | 19.84, 21.60 |
| Office with 1% loss and 2 Mbps up | 200 s | 17.40, 17.92 |
| Call center with 2% loss | 200 s | 8.43, 8.86 |
| Designer on 40 Mbps | 200 s | 12.47, 13.63 |
| Office on 5 Mbps, 1 Mbps up | 200 s | 87.09, 87.22 |
| **Call center on 4 Mbps, 1 Mbps up** | 200 s | **68.36, 84.01** |
| Four sessions whose transfers fill a 100 Mbps uplink | 60 s | 9.45, 13.26 |
| **Eight other sessions on that uplink** | 60 s | **8.15, 8.74** |

The two rows in bold miss the target. The first is not diagnosed.

## Measured again at 4ee3d31

| Case, simulated once with seed 1 | p99 without and with, in ms |
| --- | --- |
| Office on 20 Mbps for 760 s, moving 1.18 GB down and 1.58 GB up | 16.33, 17.33 |
| Another session beside it | 16.31, 16.31 |
| Office at 150 ms with 3 ms of jitter | 18.27, 19.68 |
| **Call center on 4 Mbps, 1 Mbps up** | **68.42, 87.33** |

All kept 60 fps, but **the long transfer breaks `pacing_rate`** in 19 of 514,097 cases, first with a burst of 5.48 ms at 632 s.
The run without a transfer passes. The cause is not diagnosed. To reproduce it, simulate two groups of one `office.csv` session
with `capacity_mbps = 20` for 760 s, the first with `channel_mbps = 100`.

## The cause, and the figures at 973cd5e

A transfer leaves the link idle only for moments, and its other direction keeps a queue upstream. When the old minima expired,
the base delay came from a small datagram that had waited behind a large one, or was raised as if the clock had slewed. Single
datagrams then proved up to eight times the capacity. The upstream queue also counted as jitter.

| Change, each added to the one above | Rise of the p99, call center on 4 and 1 Mbps |
| --- | --- |
| The reports' delays are not jitter while arrivals are evenly spaced, among [other changes](burst-bound.md) | 8.3 ms; breaks `pacing_rate` |
| The base delay records the bytes that its sample waited for | 4.4 ms; breaks it |
| A raised base delay proves no rate until an idle moment confirms it | 0.6 ms |

| Case, simulated once; every clause holds | p99 without and with, in ms |
| --- | --- |
| Office on 20 Mbps for 760 s, moving 1.10 GB down and 1.58 GB up | 16.33, 17.26 |
| Another session beside it | 16.31, 16.31 |
| Office at 150 ms with 3 ms of jitter | 18.42, 19.08 |
| Call center on 4 Mbps, 1 Mbps up, which shows 2% fewer bytes beside the transfer | 68.05, 61.20 |
| Four sessions whose transfers fill a 100 Mbps uplink | 4.36, 5.15 |
| Eight other sessions on that uplink | 1.65, 1.31 |

`ChannelPacer` stays. It runs at the ends and is the only control of the upstream, which the gateway's controller does not see.
