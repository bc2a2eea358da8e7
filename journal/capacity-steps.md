# Following a step of the capacity within the one-second share

## Problem

The audit's `capacity_steps` broke `fair_share`: an encoder that ignores its target got up to 16% under its share around steps
from 10 to 20 and from 20 to 6 Mbps. The fault search draws such cases too rarely to compare designs, so I drew dense sets, which
are not committed. Each case is one simulated session at 1.2 to 3 times its link, with one step between 4 and 40 Mbps, 2 to 45 ms of
one-way delay, and sometimes jitter of up to 3 ms, loss of up to 2%, reordering, or a queue of 20 to 1,000 ms. Before any change, 181
of 400 rises and 80 of 400 falls failed. With an adaptive encoder, none of 240 steps did.

## What no sender can do

Let the capacity rise from `c` to `k × c`. Until one round trip `R` later, the sender has seen the same feedback as on a link that
stays at `c`, where the promise holds it to 1.1 × `c` over any second. The window that ends then has a share of
`c × (1 + (k - 1) × R)`, with `R` in seconds.

| Sender | Passes only if | Largest `k` at a round trip of 30 ms |
| --- | --- | --- |
| Any, even one that always overflows its link by 10% | `(k - 1) × R ≤ 222 ms` | 8.4 |
| One that does not keep overflowing its link | `(k - 1) × R ≤ 111 ms` | 4.7 |

70 of the 400 rises are beyond the second bound, and the tables below leave them out. `check` does not exempt them.

After a fall to `c / k`, what was sent in the same round trip queues for `(k - 1) × R`. A sender that keeps 90% of its share drains at
most 100 ms of that a second. Beyond the frame deadline, promises 2 and 3 conflict, and the flow pauses.

## What each change gained

Each row removes one change from a prototype that had all of them, on seeds that had not been used before.

| Without | Rises that fail, of 330 | Falls that fail, of 400 |
| --- | --- | --- |
| Any change | 111 | 80 |
| Nothing | 35 | 6 |
| A report every 10 ms in place of 25, while the flow fills its link | 52 | 11 |
| The size of a rise from the rate at which the flow's own queue drains | 54 | not run |
| Pauses count towards the drain of a long queue | 33 | 63 |
| A keyframe that will expire requests its successor at once | not run | 11 |

`CollapseDetector` was not removed by itself. In a real run it found the fall from 20 to 6 Mbps within about 50 ms of the first
delayed arrival.

| Tried and dropped | Result |
| --- | --- |
| A report every 6 ms | 30 rises fail, for two thirds more reports. |
| A search of its own for the peak rate, in place of the pacing limit's bound | 35 against 37 |
| A jump on two fast bursts, without a proven rise | 35 either way |
| Feeding the proven rate to the pacing limit | 35 against 36 |
| A target queue of 8 ms in place of 12; finer measurement points; an allowance for random loss | Within 3 of the prototype on both sets |

## Wrong guesses

- *Falls fail because they are found late.* Faster reports alone left 22 of 100 failing, against 20. Behind a queue of 180 ms, frames
  have 54 ms to leave. They expire, the flow waits for the encoder, and those pauses came on top of a drain at 92.5%.
- *The queue is always there to show a rise.* It was emptied every 10 s, and the audit's step happened to fall into that. With
  the jump on two bursts, and without the allowance for unmeasured jitter, that case went from 13.5 to 6.8%. I kept the second
  change, and replaced the first by emptying the queue every 30 s. A rise in about 0.2 s of every 30 is still found late.
- *The simulator shows what a real run does.* There, the flow's own changing queue read as 1 to 7 ms of jitter, which widened every
  margin. The jitter is now frozen while a saturated flow has a queue.

## Queues of a few datagrams

| Change | Of 100 steady links with a queue of 2 to 5 ms, those that fail |
| --- | --- |
| None | 42 |
| Any loss at a short queue shrinks a saturated flow's bursts. A lost second datagram had counted as random loss, which grew them. | 33 |
| And loss bounds the capacity only over an interval without a pause. Idle time between start-up probes had cut estimates to a fifth. | 13 |

All 13 have a queue of under two datagrams. The first rule also shrank the bursts of an uplink-limited flow in an MTU black hole
(seed 700888). It now applies only while the link limits the flow and a third of the datagrams arrive, which leaves 19.

## Result

New seeds, simulated. Other changes landed between the two builds, so the differences are not these changes' alone.

| Set | Cases | Failed before | Failed after |
| --- | --- | --- | --- |
| Falls | 400 | 100 | 10 |
| Rises within the second bound | of 400 rises | 89 | 33 |
| Rises beyond it | of the same 400 | 87 | 86 |
| Fixed-rate encoders that share a link | 200 | 21 | 8 |
| Queues of 2 to 5 ms | 200 | 70 | 48 |
| Random scenarios of five links, `fair_share` | 600 | 70 | 63 |
| Resumes after a gateway's restart (journal/pacing-limit.md) | 400 | 15 | 8 |

Three of the search's seeds fail, in 12 ranges of 500 from 6,210,000, 6,211,000 and so on, all on `fair_share`: 6210409, 6216042 and
6217477. The worst window of `capacity_steps` is 6.5% simulated, and 6.4 to 7.4% in five real runs.

## Open

- Most rises that fail within the bound are threefold or more. In the three that I traced, the estimate followed within a round trip
  and 5 ms. The gateway's queue then emptied at once, and the encoder needed 50 ms to answer a grant.
- Falls to a fifth or less can pause for longer than `check` excuses.

Two of 600 random links break `one_outcome`. In both, a download has filled 100 ms of a 1,000 Mbps link when that falls to 4 or 8 Mbps.
By calculation its queue then holds 12 to 25 s, so nothing more reaches the client before the run ends.
