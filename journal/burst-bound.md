# A peak rate that needs evidence to rise

All figures are simulated unless they say otherwise.

## Problem

At d8897fa, `pacing_rate` broke in 200 of 5,000 seeds of the widest range and 8 of 5,000 ordinary ones.

| Seeds | Link | Cause |
| --- | --- | --- |
| 186 | Shaper | The bucket passed trains at the rate of the gateway's uplink, often only twice the shaper's. The detector needed four times, and forgot a shaper whose bucket it had underestimated. |
| 11 | Any, after a fall | Small frames, jitter or a share limit hid the fall for over 3 s. The flow's own queue inflated the timing error that excused it. |
| 8 | Jitter | In the five that were traced, an unresponsive flow started at up to twice the proven rate. |
| 3 | Slewing clock, thin upstream | A wrong base delay, in the one that was traced. It also broke [long transfers](channels-beside-video.md). |

## What a sender can know

A shaper shows its rate only once its bucket is empty. A flow that paces at P must show every 3 s that the rate is at least
0.8 P. That takes a train of five times the bucket, whatever P is. So a flow on a shaped link either sends padding or breaks
the bound after a fall. It now sends padding.

If the uplink gives a flow less than the shaper's rate, the flow cannot empty the bucket, and the link looks like a fast one.
Pacing at the proven share would keep the bound. It would also slow light users on all links that are faster than the uplink,
and break `fair_share` when the share rises, so it was not built. These cases still fail.

## Shapers

Seeds that break `pacing_rate`, of those with a shaped link among 1,500. Each row adds to the one above.

| Design | Seeds |
| --- | --- |
| Count tokens; measure the bucket from the start of a test train | 19 |
| Measure it from the convex hull of the deliveries; accept a shaper only in a test or at a repeated rate | 26: the first keyframe emptied the bucket before the test |
| Accept it on any link that seemed as fast as the uplink | 19 |
| Suspect a bucket at every fall, and confirm it by a later fast burst | 3, but varying links fell from 6.03 to 4.35 Mbps |
| That burst must pass at the line's rate | 3, and 5.56 Mbps |

Forgetting a recent shaper when the budget loop undoes its cuts forgot every true one, because each exact fall does that.

## Two-packet buckets

The search draws none, and every kernel shaper has one. The first version of this work failed `flow_burst` in 48 of 48 short
audits on a kernel network. Links were then drawn with buckets of 3 to 200 KB, 0 to 3 ms of jitter, loss, sharing and a full uplink.

| Design | Links that fail any clause |
| --- | --- |
| A link has a bucket once a datagram passes within 50 µs | 56 of 150 |
| Within the timing error; a paced train proves nothing until it has emptied the bucket | 24 of 150 |
| Compare each train's first datagram with the spacing of its tail | 66 of 250 |
| **Assume the bucket until many trains start slowly**, with the other changes here | 10 of 250 |

Detection failed because one miss inflates the rate against which the next datagram is judged. Most of the rest have a large
bucket and a shared link or a full uplink.

## Other changes

| Change | Gain |
| --- | --- |
| A train every 2 s while frames do not confirm the rate, and no unproven start | 16 to 3 of the 22 seeds without a shaper |
| Delays that are proportional to sizes measure the link | With a limit on the budget loop's floor of the peak rate, 5 of 5 seeds in which a share limit hid a fall |
| A pacing gain of 1.14 in place of 1.15 and 1.19 | On paper: a clock that slews by 8.3% leaves 1.244 |
| Own bytes drain at 96% of the peak rate in the queue model | Four backlogged test links no longer took their own queue for another flow's |

Giving a merged train the next train's arrival time made host pauses visible, but after a lost report it invented delays. It was removed.

## Result and cost

At 7a69ce3, 9 of the 208 seeds still fail. Of about 840 unseen seeds of the widest range, 7 fail, which is 0.8% against 4.0%:
three shapers behind uplinks of 20 to 79 Mbps, three shared links and a static screen after a fall. None of the seven was traced.

| Case, one run each | d8897fa | Now |
| --- | --- | --- |
| Office on a clean 20 Mbps link, p99 | 16.53 ms | 16.53 ms |
| `storm.toml`, light groups' p99 | 0.62 and 1.10 ms | 0.63 and 1.10 ms |
| Call center behind a 64 KB bucket, wire rate | 0.77 Mbps | 2.00 Mbps |
| Call center with 3 ms of jitter, wire rate | 0.77 Mbps | 0.94 Mbps |
| 20, 5, 20 Mbps with a 32 or 70 KB bucket: regained after | 0.3 or 0.6 s, breaking the bound | 1.0 or 1.5 s |
| 4 to 20 Mbps with a 64 KB bucket: found after | 1.7 s, breaking the bound | Over 6 s |
| Six varying links, shown rate, measured before c5e66dc | 6.03 Mbps | 5.19 Mbps |

The code grew: the peak rate alone now has 85 constants, against a goal of 50 for the whole controller.

## The seeds that still fail

Of 30,000 seeds, 73 broke `pacing_rate`. Half of them pass in release 0.3.0, which fails as many others, so most are not regressions of one change.

| Seeds | Cause | Tried |
| --- | --- | --- |
| About 22 | A shaper behind an uplink of under 100 Mbps, most of them saturated. The flow never gets enough to empty the bucket. | One bucket test at a time for each gateway: 33 of 34 shaped seeds still failed, and 27 if tests start at once. Any change of timing mends about as many, so it was not kept. |
| About 16 | Other shapers: a rise, a distant client, or a fall behind a full bucket. | |
| About 12 | Noise hid a fall, and the flow's own queue cut its share limit. The peak rate may not fall under 2.5 times that limit. | That floor now needs other traffic or holds: 5 of 33 unshaped seeds pass. A branch office's p99 rose from 21-23 ms to 22-25. |
| 9 | A fall behind downloads. | Pacing at 1.5 times the share limit beside a download: 2 of those 33. Not kept. |
| About 7 | A static screen's first frame after a fall. | Nothing. Only padding, or a slow first frame on every link, would hold the bound. |

A gain of 1.14 in place of 1.2 for a backlogged flow mended 4 of the 33. Together with the floor's change, 10,000 ordinary seeds then had 3 new failures for 4 fewer, so it was not kept.

Nine seeds showed no picture within 2 s of a login at over 230 ms one way. The first grant waited 500 ms for a report that could not arrive in time.
Without that wait, three of them pass. The rest lose TCP segments during the handshake. I first skipped it from a round trip of 250 ms, because a measurement needs two.
That broke five other seeds of 5,000: even the first report limits the encoder on a slow link.
