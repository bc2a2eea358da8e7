# Seeds that the fixes of rates, shares and health changed

`vuora search` ran on commit 3a1dba9 with and without the twelve fixes of "Keep targets, shares and health verdicts true
for each session". The checker was the same.

| Seeds | Failed before | Failed after | Now pass | Now fail |
| --- | --- | --- | --- | --- |
| 10,000 from 97000000 | 29 | 30 | 2 | 3 |
| 20,000 from 2000097000000 | 122 | 134 | 18 | 30 |

The search draws no token limit, no second monitor and no desktop link of its own, so it shows little of what the fixes
gain. They stay because their bugs appear in plain use. Any change of timing moves marginal seeds in both directions,
and these counts do not settle whether the rise is more than that.

| First broken clause | Seeds that now fail |
| --- | --- |
| `fair_share` | 97005253 |
| `pacing_rate` | 97006106, 97008411 |
| `fair_share` | 2000097000498, 2000097006495, 2000097006818, 2000097013977 |
| `gateway_rate` | 2000097000757, 2000097005267 |
| `link_rate` | 2000097002981, 2000097003694, 2000097007662, 2000097013861 |
| `pacing_rate` | 2000097000537, 2000097003281, 2000097007107, 2000097008892, 2000097008956, 2000097009780, 2000097012744, 2000097012973, 2000097014994, 2000097017542, 2000097019451 |
| `picture_age` | 2000097001979, 2000097010402, 2000097011512, 2000097015341, 2000097016950, 2000097017412 |
| `show_deadline` | 2000097016941 |
| `true_reason` | 2000097002281, 2000097014871 |

Three freezes were compared with their earlier runs: 2000097010402, 2000097015341 and 2000097017412. Each session starts
behind a download and has a reliable channel. Two of them also repeated keyframes before the fixes, but came out of it.
In 2000097010402, the peak rate falls to 0.35 Mbps on a link of 7.7. A keyframe of 3 KB then takes 90 ms, arrives 225 ms
after its capture and is judged late, and the next is granted 200 ms later. [That is fixed](bugs/start-behind-download-freezes-picture.md).
The other seeds were not traced.

Seed 4020810, a known failure, passes since these fixes. Its cause was not addressed.

Seed 2000097014871 is an expected failure of `FaultSeedTest`. Seeds 2000097002281 and 2000097016941 pass on commit cdb6a78.

## The fixes of the burst bound

The same seeds ran on d065bc5 and on f15c9c1, with the same checker. Those commits also differ in other fixes, such as that of the
uplink's estimate.

| Seeds | Failed before | Failed after | Now pass | Now fail |
| --- | --- | --- | --- | --- |
| 10,000 from 97000000 | 29 | 22 | 9 | 2 |
| 20,000 from 2000097000000 | 130 | 105 | 45 | 20 |

The fixes were found on these seeds, so unseen ones may gain less. None of the following was traced to its cause.

| Clause | Seeds that now fail |
| --- | --- |
| `fair_share` | 97000731, 2000097006818, 2000097007782, 2000097012485, 2000097013560, 2000097014126 |
| `pacing_rate` | 97009588, 2000097002604, 2000097004384, 2000097004579, 2000097006064, 2000097008273, 2000097009156, 2000097009797, 2000097012474 |
| `flow_burst` | 2000097004214 |
| `link_rate` | 2000097009250, 2000097017121 |
| `picture_age` | 2000097015390 |
| `resume_time` | 2000097012606 |
| `show_deadline` | 2000097006487 |
| `true_reason` | 2000097019742 |

Ten of the 33 seeds of the first comparison still fail: 97005253, 97006106, 2000097000498, 2000097003281, 2000097006495,
2000097006818, 2000097008892, 2000097009780, 2000097012973 and 2000097019451. Most of the others pass by changed timing, not by a fix.

On seeds that no fix had seen, 19 of 10,000 from 53,000,000 and 132 of 20,000 from 2,000,053,000,000 failed.

## The rise test, and the evidence for shapers

| Cause | Fix | Regression seeds |
| --- | --- | --- |
| Deliveries of trains whose end had no arrival time were not counted. A bucket of 89 KB seemed to have 27, and its tokens looked like a rise. | `DeliverySample::untimed_size` | 2000097019451 |
| Other traffic imitated a shaper, whose apparent rise restarted the probing at 60 Mbps. | Stricter confirmation, and no restart on a link that was never near the line's rate | 97006106, 2000097004579 |
| A cancelled bucket test was not repeated. | It is, unless the peak rate has fallen. | 2000097005678 |
| The first congestion loss only shortened the bursts, even if they had one datagram. | Under 8 Mbps, it cuts the limit. | 2000097013276, 2000097013494 |

These fixes and the [rise test](bugs/estimate-stays-low-after-dip.md) were swept together, against a2d99be8, with the same checker.
The second build also had some fixes of the endpoints and the ledger. Later ones were in neither.

| Seeds | Failed before | Failed after | Now pass | Now fail |
| --- | --- | --- | --- | --- |
| 10,000 from 97000000 | 22 | 21 | 1 | 0 |
| 20,000 from 2000097000000 | 106 | 88 | 22 | 4 |

The seeds that now fail are 2000097006167 and 2000097010376 (`pacing_rate`), 2000097010418 (`fair_share`) and 2000097017121
(`link_rate`). Seed 2000097002164, which broke `fair_share`, also breaks `true_reason`. None was traced.
The fixes were found on these ranges, and no unseen range was swept.

Ignoring the delay that small datagrams also have did not keep seed 2000097012474's shaper after a longer route, and was removed.
The largest remaining group is that of [shapers behind a busy, slow uplink](burst-bound.md). Others are falls beside a download
or a static screen, and shares of unresponsive flows after a stall.

## The fixes of the endpoints, and the second probing

Commit 731e3ce fails 21 and 88 of the same seeds. 97007387 and 2000097013977 now pass. 97003289 (`fair_share`) and 2000097005814
(`pacing_rate`) now fail, also without the [second probing](bugs/false-shaper-freezes-fixed-keyframes.md), and were not traced.
[The simulator's page](../docs/simulator.md#failing-seeds) has its results on unseen seeds. Each of those that breaks `failover_cause`,
`picture_age` or `session_start` also fails on fe5b467.
