# Link time missed in a stall

## Problem

A 40 ms stall at 10 Gbps leaves 48 MB unsent. At 94% load the queues do not drain it by themselves before the next stall.

## Options

`vuora simulate stall.toml` with each value of `debt_policy`, seed 1, after warm-up.

| Policy | Frames lost | Expired | p90 / p99, ms | Smooth seconds | Longest burst | `check` |
| --- | --- | --- | --- | --- | --- | --- |
| `repay` | 0 | 0 | 41 / 71 | 99.95% | 1.5 ms | passes |
| `forget` | 1.05% | 102 | 110 / never | 87.0% | 1.4 ms | passes |
| `dump` | 0 | 0 | 46 / 111 | 99.4% | 16.6 ms | promise 3 broken |

I expected dumping to lose 8% of the frames, as in the initial design's model. It loses none: the flows' own pacers limit the
dump, and the uplink's 20 ms queue holds it. It still breaks the burst ceiling, and moves the queue into the switch,
where a light frame cannot overtake.

## The repayment rate

| Factor | Repayment in `weighted.toml` | Peak over 250 ms, of the pacing rate |
| --- | --- | --- |
| 1.04 | 921 ms | 104.5% |
| 1.035 (chosen) | 1,061 ms | 104.0% |

The pacer's 1 ms bucket comes on top of the factor, so 1.04 exceeded the stated 1.04.

## Telling a stall from idleness

A gateway that is stopped while asleep has an empty queue, and its backlog is in the sockets. Each shard therefore
reports when it meant to wake. Time before that is idle, and time after it is owed until the queues are next empty.

That was not enough with real sockets. The first cycle after a stall still has empty queues, and the second one cancelled the debt.
The `uplink` table of a real `stall.toml` showed no debt after two of eight stalls, and frames expired at the stalls after those.
The simulator delivers all input before a cycle, so it never showed this. Idleness now does not count for 10 ms after a stall. The
next two real runs on 32 cores expired and shed nothing, against 1 to 17 frames before. They had other changes too.

## Who bears the debt

`storm.toml` with 40 ms stalls broke `fair_share`. Flows under their share cleared their backlogs at once, so the storm's flows, at
42% of the uplink, bore all 40 ms: 9.6% of their second. They now keep their part of all that is sent, less one lookahead.

| Simulated, five stalls | Share error, 20 storming flows | 8 flows, at 18% of the uplink | Designers' p99.9 |
| --- | --- | --- | --- |
| No split | 9.9% | 16.2% | 58 ms |
| Split by the share that sets rate targets | 8.6% | 15.3% | 90 ms |
| Split by the share of what is offered (chosen) | 7.6% | 11.3% | 105 ms |

The first share falls when adaptive encoders are cut after the stall. The split costs the medium flows delay.
[share-errors.md](share-errors.md) fixes the case of 8 flows. With 15% of a single worker's time removed at random, an unlimited split cut smooth seconds from 80% to 55% and
still broke the clause, so it ends after 1 s.
