# Making the flows of a shared link converge

All figures are simulated unless they say otherwise. Peak rate, repair and keyframe code changed during this work, so only the
figures within one row or table are comparable. Many rest on one to three seeds.

## Problem

The share limit of [rate-controller.md](rate-controller.md) reached a Jain's index of 0.84 to 0.94, lost 1.3% in an office of
100, and broke `link_rate` in 14 of 5,000 seeds. A trace of each report showed these causes.

| Cause | Change | Gain |
| --- | --- | --- |
| Every cut was 10%, so unequal limits stayed unequal. | A cut adds a constant to the reciprocal of the limit, and a higher limit grows more slowly. | Not measured alone |
| A flow with a low estimate of the peak rate "filled its link", and ignored 70 ms of queue. | Rule deleted. Only a link whose capacity varies tolerates a queue. | Four flows on 4 Mbps: index 0.87 to 0.99 |
| Other flows' frames stretched long trains, and the peak rate fell to a third of the fair share. | A flow that uses its limit ignores such falls while the queue is short. | Two flows: 0.93 to 0.98, with a first form of the larger cut |
| A fast flow takes more of the queue for its own, so it saw less delay than its neighbours. | Its target is lower. | Two flows: 0.94 to 0.98. Eight: 0.93 to 0.98 |
| An office that overloaded its own queue for 1.5 s took it for a download, and each flow jumped to half the link. | An overflow restarts that time, an overload ends the state, and the limit returns only to what was delivered. | Four `link_rate` seeds, with the next row |
| 30 to 60% loss was cut by 10% at a time, and small datagrams diluted the loss rate. | A likelihood ratio of large datagrams. Heavy loss cuts to the delivery rate. | Policers, with the new loop: 90% to 95% smooth, 3.5% to 2.0% lost |
| A full queue drops only large datagrams, which looked like an MTU black hole and undid every cut. Joining flows sent 300 KB into a queue that their probes had overflowed. | Cuts for loss are undone only gradually. Such a flow starts slowly. | Office of 100: 137,000 to 10,000 lost datagrams, index 0.78 to 0.92 |
| The kernel's policer is a shaper with a queue of one packet. It drops small datagrams too, so its loss counted as random. | A shaper that delivers its whole rate counts as a queue. | Wire ratio 1.25 to 1.11 |
| A slewing client clock scaled every rate by 8%. | The client reports on its unslewed clock. | The target of a backlogged flow moves by 0.1% |

## Designs that lost

| Design | Result |
| --- | --- |
| A target of 1 to 1.5 ms, a cut after 10 ms, and cuts of up to 75% | Four flows on 4 Mbps: 3.4 Mbps at a p99 of 28 ms, which meets that target. But a policer carried 6.6 Mbps instead of 8.5, and links with jitter 12% less. |
| That low target only once a limit binds | p99 32 to 34 ms at 3.4 Mbps. Frames have fixed phases, so some of 20 flows always saw 1 ms and others never did. Their limits ended between 2 and over 100 Mbps. |
| Learning the delay at which a short buffer overflows, and cutting on the mean load | Index 0.84 with it and 0.88 without, on 25 flows behind 5 ms. Two searches of the constants both disabled it. |
| Cuts that grow within a series | Four flows: 3.2 Mbps at 49 ms, against 3.4 at 36 with a third of the step and a decaying age. |
| A peak rate that never falls on a shared link | No gain in fairness, and it broke `pacing_rate` and `link_rate` once each. |
| A fixed first limit when probes are lost and the timing is noisy | Private links with jitter ran at a seventh to a third of their rate for seconds. |
| For LTE, a slowly rising mean of the peak rate | 2.07 Mbps at 91.9% smooth on one trace, against about 2.4 at 91% without. The search drove its time constant down. |
| For LTE, no headroom | 2.4 to 2.6 Mbps at 83 to 86% smooth. 350dc1b has 1.6 at 93%. |

## Constants

An evolution strategy with 32 candidates a generation ran four times on a 32-core VM, for three to four minutes each. It scored
shown rate, smooth seconds, loss, delay and fairness on links of the ranking's tuning half and on fixed links. Those included
the office of 100, four flows on 4 Mbps and four recorded traces, so figures for these are not held out. The search overfitted to
whatever it was not shown, so its results gave directions, and the values were rounded towards the earlier ones.

## Wrong guesses

- The rate target seemed to move by 18% in a slew. That was the drain after a scene cut, so the benchmark uses equal frames.
- The freezes of over 0.5 s in the office of 50 were not congestion. They were the wait for the first picture, when probing
  stalled until its timeout. A joining session's first second is also seldom smooth, which limits that office to 97.0%.
- The loop was expected to shrink. It gained more rules than it lost. The rules of the final loop were not each
  removed alone.

## Result at d94a282

`check` passed in every case of `benchmarks/link_targets.py`, in three simulations and one real run. The held-out ranking went from
90.8% to 91.9% smooth and from 12 failed clauses to 3, but from 5.09 to 4.85 Mbps. Beside a download it went from 3.18 to 2.36 Mbps.
Other changes share in these figures.

Real runs came only at the end, which was a mistake. In five of five, `access_links.toml` took 8 to 11 s to regain a dip that the
simulator regains in 0.2 s. Cuts were undone only after an exact fall of the peak rate. A flow that had no limit now also trusts a
fall to under half. One real run then took 1.53 s. With that group alone, one run took 0.9 s, and one without the change had not
recovered after 8 s. The other figures are from before this change.
