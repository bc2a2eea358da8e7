# A limit for each frame's size

## Problem

On links of 5 to 25 Mbps, the p99 frame delay was 34 to 87 ms, although the scheduler was at its limit. An encoder's rate control buffer of 100 ms
lets one frame occupy the link for that long.

## Options

| Option | Verdict |
| --- | --- |
| A buffer of 25 ms at the rate target | It also shrinks the frames of a flow that its share limits, and of one at its encoder's highest rate on a fast link. Neither gains delay. Not built. |
| A new field beside the rate target | Not needed: the desktop already has the link's capacity, which it carries to the next gateway. |
| What that capacity carries in 19 ms | A p99 of at most 21.4 ms, but office sessions on 5 Mbps showed 10.2% less, and 10% is the limit. |
| **In 21 ms** | Below. |

Simulated, on three seeds that were not used for that choice:

| Link, Mbps | p99 of four kinds of screen, ms | With the limit | Largest loss of shown Mbps |
| --- | --- | --- | --- |
| 5 | 63-87 | 19-24 | 8% |
| 10 | 34-85 | 9-23 | 7% |
| 25 | 3-77 | 3-21 | 3% |

Three runs with real processes, on two cores of a busy machine, had a worst p99 of 24, 27 and 30 ms. The lab's encoder does not model quality, so what smaller frames cost in sharpness is not measured. A scenario's encoder obeys the limit only with
`limits_frame_size`, so that the fault search's seeds keep their workloads.

## Other links

I had expected the limit to help behind a download and on radio links too. Three simulations each:

| Link | Without | With the limit |
| --- | --- | --- |
| A download's queue of 150 ms: lost frames | 2.7-3.8% | 2.7-3.7% |
| The same: a designer's smooth seconds | 31-45% | 60-66% |
| Three LTE traces: smooth seconds | 76-89% | 77-89% |
| The same: shown Mbps | 1.4-4.8 | 1.3-4.9 |

Behind a download the limit follows the link, not the queue's free space, which is nothing when the download overflows it.
