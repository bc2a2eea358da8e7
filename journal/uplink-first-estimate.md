# The first estimate of a slow uplink, and small gateways' shares

All runs are simulated.

## The estimate

Most `gateway_rate` failures had a first estimate 10 to 30% under the uplink. The delivered rate omits what access links drop, and
distant clients report an earlier time. A probe of 4% a second needed seconds to correct that. Loss on a few access links also ended probes.

| Change | Failures of 20 seeds that had failed | Storms with a light p99 over 5 ms |
| --- | --- | --- |
| None | 11 | 5 of 40 |
| A fast first probe; loss above the typical network's counts as carried | 8 | 23 of 64 |
| Without that correction; loss is ignored on an uplink that queues, and must last to start a limit | 6 | 5 of 64 |
| Distant clients' delays are left out; a faster first probe and slower later ones | 2 | 5 of 64 |

The correction was a wrong guess: a full uplink drops mostly the heavy flows' datagrams, so it raised the estimate by up to 65%.
In the last row, the geometric mean of the idle group's p99 is 2.5 ms and the worst is 11.2 ms. Two of those five had a deep queue,
whose fast probe came late. Such a drain now counts as exact, which I did not measure on this set.

Open: a probe ends on the tenth percentile of the delays, and the median can be 3 ms by then. An uplink just under the pacing
rate is estimated anew in each cycle. A distant office in an MTU black hole still halves the estimate (seed 2000005105795).

## Shares

| Change | Gain |
| --- | --- |
| The messages' rate is left out of the shares of video. | `failover_light_overload.toml`: from +10.4% to no backlogged flow. |
| Buckets refill at the share while a flow is ready, and a path under its share needs no tokens. | Failures of 36 hard seeds: 10 to 5. Light p99 of 14 storms is unchanged. |
| A stall's deliberate delay does not cut an encoder's target, and applies to every flow that obeys targets. | Of 107 hard runs: 33 to 30. |

A slowly decaying debt, half the bucket, three quanta of credit and a wider class of slow paths each left 31 to 35 of the 107.

Open: on small gateways, overloaded flows with a minority of the weight still bear a long stall (seeds 173, 700888). Four of 14
random storms broke `fair_share` by 11 to 15.5% in a few windows, three of them at the storm's start. The cause is not known.
