# One estimator for a frame's age

Of 5,000 fault-search seeds from 2,000,087,000,000, 18 showed a frame after its deadline and 10 called one `late` too early.
Three classes of special cases decided a frame's age: the clock offset, a slew detector and a route history. Figures are from
`vuora search`; the large searches ran on a 32-core VM. Rate control and failover changed between them.

## What an end can measure

An echo gives two transits: the upstream delay plus the clocks' offset, and the downstream delay minus it. A queue raises one
of them, a route moves both alike, and a clock moves them in opposite directions. That is four unknowns for two numbers, so
something must come from elsewhere.

A slew cannot come from the echoes. Behind a 250 ms queue, the newest echo is 250 ms old, in which a slew at 83,333 ppm may have
moved the clock by 21 ms either way. A link with 2 ms of delay allows an error of 14 ms in all. But each end can read its own slew,
as `CLOCK_MONOTONIC` minus `CLOCK_MONOTONIC_RAW`. The lab's `slew_clock` still slews every time that the session gets, and now
also supplies that difference, as Linux does. It reveals neither the offset nor the drift.

| Option | Result |
| --- | --- |
| Run everything on the raw clock | Rejected on paper. It would also cover a gateway's slew, but timers, the audit and any application that passes its own monotonic times would be off by the accumulated slew. |
| Remove the slew only from echoes and capture times | Chosen. The slew detector is gone. |

## Steps

The fixed list is 51 seeds that failed one of the two clauses at some time. The counts leave out reasons other than `late`.

| Step | Result |
| --- | --- |
| The unslewed clock, the handshake's round trip as a bound, and a transit difference that survives a route change (measured together) | Shown too late in 9 seeds of the list, from 21. `late` too early in 3, from 19. |
| Trust a constant delay only after 2 s | 4 and 5. The wrong guess was that a queue always varies: one that overflows is constant to within a packet. |
| Let a frame's measured delay be negative before the suspected queue is added; limit the suspicion by the upstream transit | 6 and 1. A paused, tunnelled client had called every frame `late`. |
| 10,000 seeds from 2,000,087,000,000 | 6 and 14 |
| The same, with no early trust for round trips over 200 ms | 6 and 14, and `session_start` failed in 5 seeds, from 3. Rejected. |
| A new connection takes the upstream queue from another one; a proven queue drains across a route change; a shorter route counts once | All 14 `late` seeds pass. Five of the 6 remain, all offices. |
| The gateway passes a queue report between clients of one network | Three of the 5 pass. |
| Let that report override a constant delay | Built, then removed: a client could have stopped a distant neighbor's picture with a false report. It now counts for 4 s, and never against a constant delay. |
| Over 200 ms, keep the result of any brief constant delay | The audit had failed `reason_late` in 6 scenarios, because a distant client's own first frames made its delay vary. |
| 5,000 seeds from 2,000,087,000,000; 12,000 unseen from 2,000,091,000,000; 8,000 from 91,000,000 | 2 and 0; 5 and 2; 0 and 0 |
| With over 4% loss, require 20 times less variation | Six of those 7 seeds pass, beside a new loop for shared links. |
| Keep the evidence of a shorter route for 4 s; attribute a growing upstream queue | 2000087009436 and 2000091007976 pass. |
| 10,000 unseen seeds from 2,000,093,000,000, with a checker that allows 2 s to learn a route; 5,000 from 93,000,000 | 1 and 7; 0 and 0 |
| Ignore the part of a report that a confirmed longer route explains | For 2000093003918, where reports had made 8,735 frames `late` on an empty link |

## What no client can decide

These two scenarios have one office session on 50 Mbps with `cross_traffic_flows = 8`, and restart the client at 10 s, so that
it never sees the queue empty. The last column is all that the client can measure of the next 19 s: a frame's age plus the
upstream delay.

| Link | Lowest queue | Minimum, median and p99 |
| --- | --- | --- |
| `delay_ms = 2`, `queue_ms = 200` | 139 ms | 143, 187 and 270 ms |
| `delay_ms = 62`, `queue_ms = 80` | 27 ms | 151, 189 and 265 ms |

The downloads have the same round trip in both, so they behave alike, and a clock offset of 60 ms hides the direction. A frame
that measures 260 ms has waited 256 ms in the first and 136 ms in the second. Any rule shows it late in one, or calls it `late`
114 ms early in the other. The product breaks `show_deadline` in the first, for 10 of 1,515 frames. With 4 and 280 ms against 104 and
80 ms, no rule satisfies even a checker that allows 125 ms, and the product shows 297 of 1,149 frames late.

Two more pairs follow from the transits. A route that becomes 86 ms shorter while the upstream queue grows by as much (seed
2000091010365) is a downstream queue that drains. And a shorter route delivers nothing before the old route's last datagram, so
for one old delay it is the old route (seed 2000091006954).

## The resulting rules

Each end first removes its own time daemon's
slew, which it reads from the operating system. The client takes the lowest downstream delay among its own echoes as the
path's propagation delay, which does not count. It tells later changes apart like this:

| The echoes show | The client concludes |
| --- | --- |
| More delay in one direction | A queue, however long it lasts. |
| More delay in both directions for most of a second, and a constant upstream delay | A longer route. Frames may be `late` until then. |
| Less upstream delay | A shorter route, also while a queue hides it downstream. |
| Opposite changes at the same round trip | A clock has drifted or stepped. |

The lowest delay may itself include a queue, so the client shortens the deadline, which is otherwise 246 ms:

| Situation | The deadline is shorter by |
| --- | --- |
| The downstream delay has returned to its minimum throughout 2 s, at any time on this route | Half the round trip, at most 24 ms, for a route that has become shorter since the last echo |
| It has not, as in a session's first 2 s or behind a download | The round trip, at most 125 ms, but never by enough to lose the picture behind a 200 ms queue. A round trip over 200 ms need only have been constant briefly, and equal to the handshake's. |
| The handshake, another connection or the client's previous process had a lower round trip | That difference in addition |
| Another client of the same account in the same /24 or /48 reports a queue that explains this client's round trip | That queue, in a connection's first 4 s, unless the first row applies |
