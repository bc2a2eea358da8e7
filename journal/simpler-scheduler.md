# One tag and one bucket for each flow

## Problem

The scheduler of [scheduler.md](scheduler.md) had two virtual clocks, four share rates, two units of service, and a flow that
understated its backlog to change its rank. Nobody could say which rule bought what.

## Design

- A flow has one tag. Service that it leaves unused moves from the tag to a token bucket, and a backlog that fits the bucket is
  served first, smallest first. This replaces the lookahead, the tag advance, the credit scale and the light flows' allowance.
- A backlog of one and a half buckets empties the bucket, so a storm starts with no head start.
- A flow on a slow path has its own class, in which one burst must fit the bucket.
- During a stall's debt, a frame of a flow under its share waits until it is as late as the gateway, less an allowance in bytes
  that exempts light flows. This replaces the second clock, its heap, the loan, and the limit on the repayment rate.

## Method

Random gateways of 8 simulated seconds, with idle, call-center, office, video and designer groups, one to four workers, and
aligned clocks in 40% of them. *Storms* have shares of 12 to 25 Mbps, and *stalls* add 40 ms pauses. *Others* are weighted greedy
encoders, gateways of under ten sessions, and shares of 6 to 12 Mbps. In *marginal* storms a keyframe barely fits its deadline,
and on *crowded* gateways light flows use most of the uplink. Delays are geometric means of the runs' p99, in ms.

The first six rows are 240 gateways on which I had chosen nothing. The new rows also have the new rate controller.

| Set | Scheduler | Idle | Call center | Video | Designers | Mean and worst share error | Runs that fail |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 90 storms | 350dc1b | 0.75 | 1.45 | 4.2 | 9.9 | 1.7%, 4.8% | 0 |
| | New | 0.64 | 1.39 | 4.0 | 9.1 | 1.7%, 5.2% | 0 |
| 60 stalls | 350dc1b | 13.9 | 22.4 | 59 | 59 | 5.7%, 7.9% | 0 |
| | New | 13.9 | 17.5 | 31 | 38 | 6.0%, 9.5% | 0 |
| 90 others | 350dc1b | 1.28 | 2.87 | 24 | 33 | 3.4%, 19% | 5 |
| | New | 1.16 | 2.72 | 23 | 27 | 3.4%, 25% | 2 |
| 40 crowded | 350dc1b | 0.90 | 3.30 | 101 | 69 | 4.7%, 14% | 3 |
| | New | 0.83 | 2.77 | 94 | 49 | 3.2%, 7.2% | 0 |
| 40 marginal | 350dc1b | 0.74 | 1.44 | 19 | 26 | 5.4%, 20% | 4 |
| | New | 0.64 | 1.41 | 17 | 20 | 5.1%, 22% | 3 |

Delays are lower and fewer runs fail, but the worst error is higher in four of the five sets. I kept the new scheduler.

## What each rule gains

Each row changes one thing in an earlier form, on 160 runs (80 for marginal and crowded) with the previous rate controller.

| Change | Effect | Kept |
| --- | --- | --- |
| One bucket size for all flows (24 runs) | Call-center p99 in others: 2.2 to 8.2 | No |
| The large bucket also without an overload | Storms over 5% of error: 2 to 24 of 60 | No |
| No debt delay | Worst error with stalls: 10.6% to 14.3% | No |
| Half of its allowance | 10.5% to 10.1%, and office p99 from 21 to 26 | No |
| No service meter | Crowded runs that fail: 5 to 3 of 40; no change elsewhere | Yes |
| The quantum follows the momentary service rate, not twice that | Others that fail: 5 to 1 of 60 | Yes |
| No borrowing for a marginal frame | Marginal: shown payload 76.9% to 75.3%, runs over 5% of error 25 to 11 of 40 | Yes |
| No delay of a frame that will probably expire either | Shown payload 68.9% | No |
| One quantum of credit while shedding, not two | Worst storm: 6.6% to 4.9% | Yes |
| Uncontended virtual time at the share, not twice that | Designers' p99 in storms: 8.6 to 9.2 | No |

## The first window of a real storm

In real runs of `full_gateway.toml`, the flows whose keyframes arrive first have the spare uplink to themselves. I expected
credit from the capture time to remove that error. It moved it: with four quanta the flows of one run were between -5.4% and
+5.9% of their mean, and with none between -3.2% and +6.2%. Two quanta with turns of 13 ms in place of 25 ms gave -3.3% to +5.6%,
and under 2% after the first window, from about 4%. These are single runs on VMs with 13 to 15% of steal time.

## Open

Some seeds still break `fair_share` on gateways of under ten sessions. I traced six, and not 9000539:

- Five have a stall of 76 to 283 ms in the window. Its first 40 ms count, and the rest shortens the window, so they weigh up
  to 6.5%. The flows under their share then catch up, because debt beyond 50 ms is forgiven, and a minority of overloaded flows
  bears all 40 ms. The debt delay now also covers up to 100 ms of forgiven time.
  At 70 ms, that cut the failing windows of seed 41013266 from 170 to 97, and of 717 from 88 to 54. A quantum of credit for flows on slow
  paths helped two seeds, but a keyframe too large for its link then lost its reason. Half the bucket, three quanta of
  credit, a sixth of the debt allowance, and keeping the debt through idle moments each fixed none of the five.
- In one, the share swings between 3 and 13 Mbps as other links are held. The flow sheds by the low share and is then idle.
