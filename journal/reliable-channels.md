# Reliable channels

A 2 MB clipboard took 21 s as input, and had no way from the desktop to the client. The client's TCP stream was rejected on
paper: its loss-based control fills the link's queue ahead of video, it bypasses the scheduler and the ledger, and a failover
would need end-to-end acknowledgments anyway. So segments travel in datagrams, and only the ends retransmit.

## The sender's congestion control

Simulated office video, with 30 Mbps offered on a channel in each direction. The figure is the input's p99 delay beyond the
one-way delay, which shows the upstream queue. It is 0.1 ms without a channel. The first two rows ran for 14 s, the rest for 30 s.

| Design | 20 Mbps up, 20 ms | 2 Mbps up, 1% loss | 10 Mbps up, 150 ms |
| --- | --- | --- | --- |
| A delay-based window | 36 ms | 53 ms | 81 ms |
| A rate, from the measured delivery rate | 20 | 50 | 98 |
| A rate, scaled by how much the bottleneck stretches a round | 36 | 71 | 60 |
| The same, applied to the rate at which that round was sent | 24 | 64 | 50 |
| **With the gateway keeping its downstream queue short** | 15 | 52 | 46 |

The window turned each delay of the acknowledgments into a burst. The second design fell to its minimum rate at 10% random
loss, so loss now lowers the rate no further than TCP Reno's. The third corrected each error twice, because a round's
acknowledgments describe the previous rate. Leaving slow start at the rate between two queued segments, in place of the mean
over a round trip, brought 2 MB upstream on 20 Mbps from 1.26 s to under 1.2 s, together with the fourth row.

Real processes then gave 3.8 Mbps upstream on loopback, where the simulator gave the link's rate. The gateway dropped a
segment unless the desktop's stream was writable, and a real stream is not between a write and the end of the cycle. With
128 KB of allowance it gives 48 Mbps, which is the sender's cap.

## What video pays

| Case | Frame p99 without and with a transfer |
| --- | --- |
| The same session on a clean 20 Mbps link | 16.9 and 19.9 ms, with 13.0 Mbps down and 16.5 up |
| The same with 1% loss and 2 Mbps up; with 150 ms and 3 ms of jitter | 65 ms; 57 ms. Their baselines were not run. |
| Eight other sessions on a 100 Mbps uplink, beside one transfer | 7.1 and 7.7 ms |
| The same beside four transfers, which fill the uplink | 8.5 and 10.4 ms; the transferring sessions go from 12.0 to 27.7 ms |

The target of 5 ms holds on the clean link only. Before the gateway paused background traffic on queue delay, that link had 35 to 70 ms.
