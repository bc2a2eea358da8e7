# The share of a flow that is being shed

## Problem

Promise 3 owes a flow its share whatever the gateway sheds. The fault search broke `fair_share` on 163 of seeds 300,000 to 324,999.
The messages said "10 to 11% under", but they name the first failing window. The worst were 15 to 70% under.

## Causes

| Cause | Change |
| --- | --- |
| A large delta was shed from a short queue, which ran empty before the encoder answered. | Ask first, and shed when the answer arrives. |
| A stall of over 100 ms expired the queue. The grant's 67 ms then came on top of the stall's 40 ms. | The desktop grants keyframes while the gateway is silent. |
| A flow whose link is as fast as its share lost each wait for a turn, up to 48% of its second. | Each of its bursts ranks as a frame. |
| The mean offered rate started at 0, so a new flow's overload was known late. | The mean covers only the time since the first frame. |
| Grants waited behind other flows' grants, or backed off for a second. | See [keyframe-admission.md](keyframe-admission.md). |
| The overloaded flows bore a stall's whole debt. | See [debt.md](debt.md). |
| The checker's ideal server gave other flows' repairs and probes to the backlogged ones. | It now queues them. |

I measured these in groups. Of 18 failing seeds, the first change left 13, and the second, with the grants' queue, left 8. Of
about 190, all but the third left 69, and the third, with the grants' back-off, left 43.

I also drew 100 small variations of `storm.toml` and `weighted.toml`: shares of 4 to 35 Mbps, weights up to 20, lags of 1 to 8
frames, aligned clocks, loss, slow links and stalls. `fair_share` broke in 31 before and in 7 after, with the estimator's fixes.

## A keyframe that will probably expire

When a storm's keyframes barely fit the deadline, one that has waited cannot finish.

| Policy, on 25 storms without a stall | Runs that break `fair_share` | Mean shown payload | Shown payload of one marginal run |
| --- | --- | --- | --- |
| Skip it (with none of the other changes) | 4 | 85.0% | 80% |
| Send it until the next one arrives | 1 | 81.9% | 35% |
| The same, but 1.5 lookaheads late; a marginal frame uses the lookahead (chosen) | 1 | 84.4% | 72% |

Skipping idles the uplink when a whole group is in phase. The second policy passed the check while it wasted over half of one
run's uplink, which only the shown payload revealed.

## Rejected: padding

Padding or undecodable deltas would fill every gap and pass every seed. They show nothing, and the clause could then no longer
find a starved flow.

[share-errors.md](share-errors.md) continues with the failures that remained.
