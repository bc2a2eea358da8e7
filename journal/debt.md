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

I expected dumping to lose 8% of the frames, as in the design's model. It loses none: the flows' own pacers limit the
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
