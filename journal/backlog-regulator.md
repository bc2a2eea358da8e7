# An unresponsive flow follows its arrival rate

## Problem

Most `fair_share` failures were encoders that ignore their target, on a link slower than their trace. On a shared link, each flow
started at the whole link and built a queue of 300 ms. Cuts of 10% then drained it faster than the promise's floor permits. On a
private link, a hold or a burst of losses cut the limit, and it stayed low for seconds.

Few seeds have such a flow, so I selected them from the drawn scenarios. *Shared* and *private* are such seeds, the private ones
with an earlier error over 4.5%. *Other links* are 80 generated scenarios with policers, shapers, downloads, short buffers, radios
and 5 to 10% loss. All runs are simulated. Other changes to the rate controller landed between the rows.

## Design

While the link is saturated, the share is the rate at which the flow's datagrams arrive, so the shares of a link sum to its
capacity. A long queue is drained through a window that shrinks by 4% of the reported bytes. Without a queue, the share grows.

| Form | Shared that fail | Private, of 107 | Other links, of 80 |
| --- | --- | --- | --- |
| The share limit | 49 of 78 | 19 | 11 |
| The arrival rate, with no window | 48 of 78 | 21 | |
| With the window | 14 of the first 40 | 20 | |
| A queue in the first report is no download | 8 of 40 | 18 | |
| The pacing rate enforces the drain, since the budget's bucket is too deep | 7 of 40 | 12 | |
| Growth for each response time; losses over a lowered MTU are ignored | 6 of 40 | 7 | 5 |
| Runs of losses count, and two equal overflows show a policer | 7 of 40 | 6 | 3 |

The second and third rows had the fault that the fourth removed, so the window's own gain is uncertain. On seeds that I had not
used, a slightly later form failed 26 of 268 shared ones and 8 of 1,000 private candidates. The median worst error was 5.7% and
2.3%. The final form was not run on them.

## Policers and random loss

Far above a policer's rate, the runs of losses are few and long, and flows sent up to 23 times their share. With a lower threshold,
3% of random loss passed for a policer. Long runs now count by their length, and loss under the latest overflow's rate is random.
One of 42 policed, lossy and short-buffer links then failed, and the 90th percentile of the worst error was 3.5%. The tolerance is
sensitive: at 2.6% and 2.8%, in place of 3%, one of 60 random-link tests failed. I then added a floor at the share that a queue
last measured, and did not repeat that sweep.

## Without gain

Of 96 hard shared seeds, 22 failed. A drain of 3.5% in place of 5% left 18. Faster growth, a longer make-up, a higher pacing gain, a
smaller minimum window and a longer send budget each left 20 to 23. Never shedding an overloaded flow's deltas gained nothing, and
idled a flow whose keyframe exceeds its share.

## Open

- When one flow of a shared link loses its gateway, the others need about 400 ms to take its part (seed 87001900).
- A TCP tunnel with loss pauses for 100 to 250 ms, probably in a retransmission timeout (4019020, 1004001269).
- After a stall longer than the deadline, a flow that has only just become overloaded waits for a keyframe (4019013, 4020849).
