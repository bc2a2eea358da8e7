# Whole frames inside the one-second share

## Problem

Bulk flows shared the uplink byte by byte. At a share of 10.4 Mbps a 300 KB keyframe needs 250 ms, and its send budget is 230 ms,
so the keyframes of a storm all expired nearly complete: 0.3 of the wire bytes were shown, with freezes of 10 s. `fair_share`
held, because it counts wire bytes. A light user's single keyframe also ran at the share, and delayed the frames behind it.

Such a keyframe lacks only 2% of a second's share. Serving frames in the order of their finish time gives it that, but an earlier
trial had share errors of 21 to 35%. A later prototype held the promise with a planner that set every flow's rate each 5 ms, by
admission control and water-filling, with about 30 constants. This design keeps the tags, and moves each flow's rank instead.

## Rules

| Rule | Where |
| --- | --- |
| A frame that narrowly misses its deadline at the share borrows what it lacks, late. One that misses it even then lends. | `LeadPlanner` |
| The limit of that lead is measured from virtual time, which slows when too many borrow. It is lowest for a new frame. | `LeadPlanner` |
| The lead over the mean flow stays within -37 and +50 ms of share from its value one second earlier. This overrides the first rule. | `ShareWindow` |
| A new keyframe replaces frames that would expire, and useful ones only if it can then finish. | `FrameQueue` |
| A flow asks for a keyframe when it could finish the answer. An encoder that obeys budgets gets one that fills 160 ms. | `KeyframeTiming` |
| In an overload, a light flow's bucket holds one keyframe. If a storm follows, the window takes it back. | `FlowScheduler` |

A flow has a planner only from a backlog of two quanta until it is idle, so a light frame pays for a few comparisons.

## What each step gained

All figures are simulated. The first table is 45 storming sessions at 10.4 Mbps, with one or two seeds on which I tuned. Changes
of 0.03 are noise, and the rows add up.

| Step | Shown per wire byte | Share error, % |
| --- | --- | --- |
| Before (90 sessions) | 0.27-0.30 | 6.2-7.3 |
| All rules, with one lead limit of 60 ms | about 0.70 | 6.9 |
| The same without the window | about 0.78 | 11.7 |
| A limit of 40 ms for a new frame that rises to 140 ms, and late borrowing | 0.81 | 7.2 |
| The same without the window | 0.88 | 17.0 |
| 35 ms, rising to 60 ms | 0.85 | 6.6 |
| As committed | 0.87 | 6.3-6.7 |

- **One limit for all frames rejected the wrong ones.** Every flow asked for a keyframe as soon as its credit allowed, so all
  tried to stay at the limit. Virtual time stalled, and the frames that were nearly sent reached the limit first. None of 25
  changes of a constant helped; a trace of three flows showed it.
- **A wide band is worse than a narrow one.** The window forces a flow to repeat its peaks one second later, with whatever it has.
- **Without timed requests** the worst freeze was 6 s, at about the same ratio. Turns of 6 ms in place of 13 gained nothing.
- **Borrowing for every frame** raised the designers' p99 in an ordinary storm from 36 to 40 ms, and its share error from 3 to 6%.
  Only a flow whose keyframes need over 210 ms borrows.

Random storms, which I had not tuned on, then broke the design three times.

| Fault | Effect | Change |
| --- | --- | --- |
| The mean was the overloaded flows' present lead, which jumps when flows join. All hit the ceiling at once. | 8 of 60 storms failed, by up to 33% | It accumulates their changes of lead: 1 of 60, with the next change |
| A flow that sent only padding kept its planner | Its unused service counted as lag | Background traffic counts as idle |
| With few backlogged flows, one flow's loan raised the mean, and the floor pushed another 600 KB ahead | A pause of 600 ms when the storm began | The window moves a tag at most 60 ms ahead |
| An adaptive encoder answered with a small frame, and then had nothing to send | Errors of 32 to 78% at 9 Mbps | The answer is a keyframe of 160 ms: 7 to 13%, and 0.80 shown |

When 100 light flows get a keyframe on one tick, the mean demands show no overload. A forecast that mixed in the fair share
admitted all of them (a freeze of 660 ms). With the service rate alone the freeze was 460 ms, and 240 to 280 ms once a rejected
frame asked for its replacement at once.

About one drag in 15 got no credit, which left a worst p99 of 30 to 60 ms. I first blamed an earlier large frame. The cause was a
train of padding just before it: a background turn cut the bucket to the usual depth. The worst p99 is now 3.4 ms.

## Costs

- Where 20 light users get a keyframe together, the designers' p99 rises from 37-41 ms to 72-80 ms: those 6.5 MB now precede them.
  Of 290 designers' frames over 45 ms in one run, 247 were captured within 200 ms of the two drags. A designer is at its share and has no
  tokens, and the keyframes hold the uplink for about 80 ms. Serving them more slowly would miss the draggers' own target.
- Beside a storm whose keyframes borrow, video sessions at or near their share wait longer: a p99 of 23 to 32 ms, from 7 to 9.
- A storming encoder is asked for more keyframes.

## Open

- At 9 Mbps a keyframe lacks 6% of a second, which is more than the window's ceiling permits from rest. 0.65 is shown.
- [storm-start.md](storm-start.md) continues with the storms that broke `fair_share`.
- A small keyframe of the encoder's own, in the middle of a storm, replaces the queue and leaves the flow little to send. With 12
  sessions, that broke the share in 2 of 12 runs, by 15 and 18%. Before, 2 of 8 of those runs broke it.
- The frame queue's forecast ignores a light flow's tokens, so a keyframe that they cover can still cause a needless request.

## Many keyframes at once

Twenty light users' keyframes take 54 ms of the uplink, and each needs 21 ms of its link. The priority class served the smallest backlog first, so among
frames of one size the order was arbitrary, and an early one could wait for all later ones.

| Order of backlogs over five quanta | Draggers' p99, ms, seeds 1 to 6 | Seeds 1,001 to 1,008 |
| --- | --- | --- |
| Smallest first | 12-31 | 16-29 |
| **Arrival** | 13-27 | 13-23 |
| Arrival, also for the frames behind such a backlog | 21-34 | Not run |

The slowest frames that remain follow a screen change within 100 ms, which has spent the tokens that the keyframe needs.

## Second attempt at a share of 9 Mbps

A credit of 80 ms for a flow that waits for its next keyframe, in place of 40, left the shown ratio at 0.64. The obstacle is the promise: a keyframe there needs 290 ms of
the share within 230 ms, and a window must keep room for a stall of 40 ms, so a flow can borrow that only after it has lent.
