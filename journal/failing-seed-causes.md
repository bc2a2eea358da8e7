# The causes of the failing seeds

## Problem

Of the fault search's 10,000 ordinary and 20,000 difficult seeds, 779f3ced failed 17 and 123, and 98e82c0a 28 and 128. About half of the latter pass on 779f3ced,
so the rise is no single regression: any change of timing moves marginal seeds both ways. I grouped the 156 by clause and link, and traced about 40. All figures are simulated.

A count of the failing seeds that a change mends is too optimistic, because timing alone mends some. The first five changes that I tried mended 34 of 137,
but on 12,000 other seeds the failures only went from 51 to 47. So a change was kept only if a trace showed its cause.

## Kept

| Cause | Change | Gain by itself |
| --- | --- | --- |
| A session that logs in behind an office's full queue takes it for distance. It probed for over a second, with a target of 25 Mbps, while 85% of its datagrams were lost. | It stops probing and starts from 1 Mbps if a client of its network reports a queue that its own round trip includes. | See [offices](#offices). |
| The probes proved 2 Mbps while evidence of a fall from the initial 30 was pending. The third segment completed that "fall", to 8 Mbps. | Evidence moves the rate only in its own direction. | 9 of 137 seeds |
| A fall went to the weakest bound of three segments. One short frame held it at 18 Mbps although two trains had measured 7.5. | A weak bound does not count if its own arrival rate agrees with the measurement. | 5 of 137 |
| A policer with a bucket of 20 KB dropped the tail of each fixed keyframe, which looked like a burst of random loss. Over 115 ms of round trip no retransmission arrives, so the session never had a picture. | From the third attempt, the frame leaves at twice the flow's mean rate, and at least 4 Mbps. | All 4 such seeds. The test's first picture takes 1 s. |
| With six monitors and a round trip of 600 ms, over 128 frames waited for a notice. The client gave up and guessed `network_loss`. | The limit is for each monitor. | Seed 960000000500239 |
| Frames arrived before the key share, whose TCP segment was lost, and counted as `network_loss`. | They are `late`. | 2 seeds were replayed, of 4 with that symptom |
| While a worker read a storm's keyframes, the one flow whose frame had been read ran virtual time ahead. | Unread input holds virtual time in any overload, not only in a CPU shortage. | 120 storms on one core, 7 seeds: errors of 5 to 28% became 5 to 7% |

The last cause had been hidden by its test's seed: four of the seven broke `fair_share`.

### Offices

48 drawn offices of 8 to 90 sessions have 0.6 to 3.9 Mbps for each, a queue of 10 to 300 ms, and all logins within 0.2 to 2 s. The figures cover their first 8 s, on one gateway.
In a fleet, a gateway has fewer sessions of each office, and so learns of the queue later or never.

| Change, on the offices that guided it | Mean of the oldest picture, ms | Smooth % | Broken clauses |
| --- | --- | --- | --- |
| None | 1,452 | 67.6 | 8 |
| Lost probes end the probing, or lower the target | 1,489-1,537 | 64-65, from 63.4 in that build | 7-10 |
| Cuts that grow while the queue stands, and a longer wait before it counts as a download's | 1,292 | 72.8 | 5 |
| The same, and a slow start behind any reported queue | 660 | 83.5 | 0 |
| And the reported queue counts as the flow's own delay | 656 | 83.7 | 0 |
| The slow start alone, if the round trip includes half of the queue | 782 | 79.7 | 3 |

The kept rule needs only 7 ms plus the jitter. On 48 unseen offices it took the oldest picture from 1,281 to 769 ms, the smooth seconds from 69.0 to 80.5%, the shown part of the link from 0.55 to 0.60,
and the broken clauses from 8 to 3. Faster cuts added two points, but cost 2 to 7% of the rate beside a download.

**Wrong guess:** that the probes' losses would be enough. They come a second late, because the queue is full only by then.

**Cost:** behind a radio's holds, a client's own report starts it slowly too. That costs 6% of the rate over 23 s, and removed the false `late` of 4 links in 60.

## Not kept

| Attempt | Gain | Why not |
| --- | --- | --- |
| A train that arrives no faster than a pending fall does not refute it | 24 of 137 seeds | Offices fell from 67.6 to 63.3% smooth, downloads lost 5% of their rate, and of 3,000 seeds 16 failed, against 11 without it and the next. |
| Eight losses of a run count towards congestion, or four, in place of two | 5, or 4, of 10 policer seeds | With eight, a fault of segmented sends went unnoticed. With either, an observer on a lossy 1 Mbps link broke a promise. |
| A fixed encoder keeps no minimum share for 1.5 s after an overflow | 3 seeds of shared links | Behind downloads, 3% less rate and 15% longer freezes. |
| A longer route from 2 ms, not 8, so that a shaper is not forgotten | 2 seeds | Queues in both directions could imitate it. |
| A pacing rate of at least 1 or 2 Mbps under a share limit | Up to 2 of 5 seeds | One office then broke `link_rate`. |
| A rise test after each start under jitter | 35 to 56 Mbps of 100, and none at 45 of 300 | Light flows sent 2.4 times the bytes over 40 s, and their p99 did not improve. |
| An overloaded flow's keyframe budget does not shrink in a freeze | None: 5 of 120 storms fail either way | |

## Open

At 6d30e454, which also reroutes by default and has other changes of timing, 28 and 112 of the same seeds fail. So the ordinary ones miss 779f3ced's 17:
`pacing_rate` fell from 13 to 8 there, and `fair_share` rose from 12 to 15.

| Seeds of the 156 | Cause | Example |
| --- | --- | --- |
| About 25 | [A shaper behind a slow, busy uplink](burst-bound.md) | 2000131000659 |
| About 10 | A static screen's first frame after a fall | 2000131016453 |
| About 8 | A policer's long runs of losses seem random for up to a second | 2000131002179 |
| About 5 | A bucket that was measured too small imitates a rise, and the probing restarts at 60 Mbps | 2000131006370 |
| About 8 | A fixed encoder is up to a point under its share, mostly around several stalls | 131007849 |
| 3 | Fixed encoders of one link take each other for a download, and overflow it | 131003062 |
| 9 | A false or missing `late`: the client cannot tell a hold or a queue from distance in its first seconds, or after a change of route | 2000131012150 |
| 6 | A channel stalls on a full upstream or in a full office | 2000131000919 |

## The targets of storms and hard links

At 7ebd565b, on seeds from 12,001, which guided no change. `benchmarks/storms.py` and `benchmarks/link_targets.py` have most of the cases.

| Case | Target | Three seeds | Obstacle |
| --- | --- | --- | --- |
| `overload_most`: shown ratio; freeze | 0.85; 1 s | 0.87-0.88; 0.56-0.83 s | |
| With stalls | 0.75 | 0.83-0.85; **one run is 10.1% over its share** | 98e82c0a fails one of the three too. |
| At 9 Mbps | 0.75 | **0.65** | [A keyframe needs 290 ms of the share within 230.](whole-frames.md#second-attempt-at-a-share-of-9-mbps) |
| `drag_in_storm`; `drag_many`: p99 | 10; 25 ms | 2.4-7.2; 15-19 | |
| `same_tick`: freeze | 400 ms | 266-276 | |
| 200 random storms that fail | 0 | **7**; 98e82c0a: 6 | [A window's limits, a turn and a stall use the whole tolerance.](storm-start.md) Six traces showed no common cause. |
| The demo | 10 of 10 | 10 of 10 real runs on two cores; **18 of 20** simulations | Both fail in the second after the kill, and pass without rerouting. Not traced. |
| `office_300`: p99.9 | 6 ms | 2.9-3.2 | |
| `customers`: the small one's designers | 5 ms; 13 Mbps | 2.6-2.7; 14.1, 13.8, **12.6** | Not traced. |
| `slow_links`: p99 | 25 ms | 23.6-23.8 | |
| Bursts of loss: p99 | 10 ms | **41**; 7.7 with `burst_parity` | [It needs 2.4 times the payload.](parity-by-cost.md) |
| A download with 150 ms: lost frames | 0.5% | **3.1-3.8** | [Parity enters the same full queue.](hard-links.md#behind-a-download) |
| Two paths: Mbps; error of the estimate | 20; 20% | 25; 2, 3 and **72** | One seed of 16 stays low, also at 98e82c0a. |
| A fall to 2 Mbps | Every promise | Holds | |
| Wi-Fi; a clean tunnel: of the possible rate | 0.67 | 0.75-0.77; 1 | |
| LTE; a sleeping radio | 0.67 | **0.28-0.55; 0.44-0.45** | [The headroom buys the smooth seconds.](hard-links.md#radio) It is not the low estimate: LTE's traces have no jitter. |
| The estimate under 15 ms of jitter | The link's 300 Mbps | **45** (one seed, 98e82c0a) | A step may prove only 14% more, and lasts 12 times the jitter. Reaching 300 Mbps would take about 40 MB of padding. |

`src/core/congestion` has 269 `constexpr` lines, from 271: two were duplicates, and the new rules added none.
