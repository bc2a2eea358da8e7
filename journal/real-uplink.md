# An uplink that carries less than is configured

## Problem

With the real uplink at half of `uplink_mbps`, its queue was always full. In a simulated storm of 60 sessions, light p99 was 55 ms
and the share error 83%. Each path's controller saw congestion, but none could tell whose.

## Design

Every 50 ms, the gateway takes each client network's lowest queue delay and loss. The tenth percentile of the delays is the common
one, if the median is near it: one queue delays all paths equally, and separate queues do not. A rise starts an experiment, which
paces under the delivered rate. The limit stays only if the delay or loss goes away.

Regaining the full rate in 5 s needs a probe at least every 3 s, and light flows may wait only 5 ms. A ramp of `s` a second builds a
queue of `s t² / 2`, and reports lag by up to 200 ms, which gives 4% a second. I rejected a step probe, as in BBR, by the same
arithmetic and did not build it: 25% for one report interval is 12 ms of queue.

## What failed

| Form | Result | Change |
| --- | --- | --- |
| The first delivered rate is the capacity. | It included time before the fall, and was 11% high. | It is measured again while the link is still busy. |
| Any delay at the timeout refutes the limit. | A real run was left with 1.8 of 40 ms, returned to the full rate, and then ignored the full queue. | Removing most of the delay confirms it. |
| Loss that outlasts the queue is random. | The reports lag, so overflow counted as random loss and inflated the capacity by 40%. | Only loss at the timeout is random. |
| The paths recover by themselves. | Three of twelve flows kept a budget of 2 Mbps for 5 s: an error of 77%. | A confirmed drain undoes every path's recent cuts: 4.5%. |
| A probe ends at loss on most networks. | A queue of 2 ms drops only the heavy flows' bursts, so the probe went on. Light p99 was 38 ms. | Under a limit, loss on a quarter of the networks ends it. |
| A drain lasts 400 ms, and one report gives the capacity. | It passed my three scenarios, but 14 of 64 random ones failed, mostly with deep queues. | A drain lasts as long as its queue needs, and averages the reports. |
| Equal delays on all paths are the uplink's. | Twelve links with one capacity trace kept the gateway limited for a third of the run. | Only delay that a flow's own bytes do not explain starts a limit. |
| Five networks are enough. | `gateway_rate` broke in 18 of 1,500 seeds, against 8 with eight networks. | Eight. |

## Result

In 64 simulated storms, the uplink fell to between 80% and 25%, with queues of 2 to 320 ms; a third had distant, jittery or lossy paths.
I had used 20 of them to find the faults above. From 2 s after the fall, the worst share error was 5.9%, and the geometric mean of the idle
group's p99 was 3.4 ms. That p99 was over 5 ms in eight runs, at worst 80 ms, and three of those broke `gateway_rate`.

## A slower probe

With the backlog regulator, the halved uplink's light p99 rose over 5 ms. Each probe stayed over the capacity for 0.6 s, and the queue
grows with the square of that time. I tried these on eight simulations of 100 Mbps that fall to 40-70, of which the first is the test's.
The constants were chosen on the same eight, so there is no held-out figure.

| Growth a second; rise ratio; threshold | Light p99, ms | At most 5 ms | Worst time to regain, s |
| --- | --- | --- | --- |
| 2.2%; 1.035; 700 µs | 6.3 6.4 4.8 5.8 16.2 6.5 5.1 7.0 | 1 | 3.9 |
| 1.2%; 1.015; 700 µs | 5.8 5.7 4.9 5.6 19.4 6.1 4.6 7.0 | 2 | 4.4 |
| 1.2%; 1.015; 250 µs | 5.2 5.4 3.6 5.5 21.1 5.8 4.6 5.9 | 2 | 4.4 |
| **0.9%; 1.01; 250 µs** | 4.9 5.4 3.8 4.4 13.6 5.7 4.1 5.8 | 4 | 4.1 |

**The target is still missed in half of them,** and the test passes by 0.1 ms. The fifth case was not traced.

## Paths that hide the queue

A probe passed the capacity by 8% and built 16 ms of queue before it ended. The median path had reported that queue for 0.5 s, but
the tenth percentile stayed at 0: two of 18 paths had taken the earlier queues for jitter. For the same reason, drains ended with
10 ms still queued. Under a limit, the uplink is known to be a bottleneck, so the foreign delay of three in four networks now counts too.

The next probe also crossed a range that the drain had already measured, so a busy link's delivered rate now narrows it. And a range of
8% went unprobed, which left 87.6% of the uplink in use where 90% is promised. The limit is now derived from that figure: 5%.

| 32 seeds of the halved uplink, on which I tuned | Rate outside 45 to 53 Mbps | Light p99: median; worst, ms | Fault seed 2000097018553 |
| --- | --- | --- | --- |
| Tenth percentile alone | 3, up to 55.3 | 6.2; 27.6 | Passes; 2 of 48 other values of `seed` fail |
| Any foreign delay | 1, at 53.1 | 5.1; 22.7 | Fails: a burst ends a probe early |
| Over 3 ms of it, and the range of 5% | 4, up to 53.6 | 7.3; 21.5 | Passes; 0 of 48 |
| And a drain narrows the range | 0, at most 50.8 | 5.9; 21.5 | Passes; 0 of 48 |
| **The same, over 1.5 ms** | 0, at most 50.8 | 5.5; 22.0 | Passes; 0 of 32 |
