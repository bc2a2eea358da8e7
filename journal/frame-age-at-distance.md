# Frame age at a distance

From 123 ms of one-way delay every frame was `late`. The client counted the downstream delay towards the 250 ms, and above a
60 ms round trip it added the upstream delay to be safe. The deadline now covers queues only, so the client must separate
propagation from queueing, with no clock in common. Figures are from `vuora simulate` and `vuora search`.

| Step | Result |
| --- | --- |
| Subtract the lowest downstream delay of all echoes, bounded by each echo's round trip | Links of 100 to 160 ms go from 0-60 fps to 60 fps. The bound follows a slew of 83,333 ppm with no rule of its own, and the asymmetry heuristic is gone. |
| A sliding minimum in place of the lowest | Rejected on paper: a download's queue becomes "distance" after one window. |
| An allowance for drift in that minimum | Rejected on paper: at 200 ppm it absorbs a 200 ms queue in 17 minutes. |
| Accept a lasting rise of both directions as a new route | A step from 10 to 300 ms shows every frame again within 3 s. |

The wrong guess was that this was enough. Ten seeds then showed frames 1 to 30 ms too late, and a reconnection behind a 1 s
queue showed them 700 ms too late. Five were connections that opened behind a queue, three had a route that became shorter
behind one, and two had a slew. To a single connection, all three look like a change of distance or of the clock.

| Step | Result |
| --- | --- |
| Count an apparent clock step as possible queue for a few seconds | One seed went from 21 late frames shown to 1. |
| A margin of half the round trip, at most 25 ms, and up to 100 ms by which a connection is slower than the client's others | Nine of the ten seeds pass. The two were measured together, and beside a new rate controller. |
| Trust no part of a round trip that is too long for any route, when another connection was much faster | The 1 s queue shows no stale frame. Counting only the excess left 10, because the first connection had measured 542 ms behind the same queue. |
| Allow for a slew while a route change is being confirmed | One seed went from 417 false `late` frames and a 3 s freeze to 2 frames and none; another from 31 to 0. |

Of 250 seeds with every kind of link, 7 still showed a frame up to 51 ms late, before the last two steps. Five appear to be
sessions that began behind a queue, and two had a slew. Suspecting every first connection would fix the former, but it
would drop the first keyframe of distant users on slow links, so it was not built.

## Input

Of 2,048 accepted events of 1 KB, 455 arrived: the queue held 8 MB, the gateway forwards 1 Mbps, and an event expired 5 s
after it was queued. Large events now get `QUEUE_FULL` at 64 KB, the sender stays under the gateway's limit, and expiry
counts from the last progress. The new test then failed anyway, because the receiver dropped reordered batches. It keeps them.

A 1 kHz mouse sent 1,000 datagrams a second, and a call on a 1 Mbps upstream lost 74% of its audio. With at most 125 batches
a second it loses none. Input there takes 7.5 ms at the median and 12.8 ms at p99, from about 100 ms. The cost is up to 8 ms
for such a mouse on a fast link.
