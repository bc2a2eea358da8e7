# Short holds, and queues that look like distance

## Problem

The third [full-size runs](full-size-runs.md) broke three clauses beside slow hosts: `resume_time` after cuts of 5 to 100 ms, `send_deadline` by up to
76 ms, and `true_reason` for `late`. The simulator has no hosts, so it shows none of them.

All three appear on one machine, with nine network namespaces and a forwarder between their TUN devices. It holds one host's packets, stops its
processes, or gives each direction a queue that wanders between 0 and 300 ms. There were 180 light sessions on 3 gateways, and each figure is one run.

| Slow part | Before | After |
| --- | --- | --- |
| A gateway's network holds packets for 5 to 100 ms, 40% of the time | Its 58 sessions stay for all 19 s | They leave within 3 s |
| One or two of the endpoints' hosts stop for 60% of the time | No session moves, on those hosts or on others | The same |
| Two of the endpoints' hosts have wandering queues: `send_deadline` | 252 | 0 |
| The same: `true_reason`; `show_deadline`; longest freeze, s | 230; 90; 8 | 518; 158; 12 |

The queues differ between runs, so the last row shows only that those failures remain. In the one freeze that was traced, the two queues together
were near or over 250 ms throughout.

## Datagrams after the deadline

A desktop converted each capture time with a lower bound of the gateway's clock, plus half of the route's round trip. Queues in both directions for 700 ms
count as a longer route. When the downstream one drained, the bound became exact, and the half round trip was added all the same.

A route does not move the clocks, so the desktop now keeps the bounds from its fastest samples, and gives less credit for a delay that varies. The table has
the samples of 300 seeded paths for which the estimate was over 20 ms late, which breaks the deadline, or over 20 ms early, which expires frames too soon.

| Path | Late, %: before; after | Early, %: before; after |
| --- | --- | --- |
| Wandering queues begin after 5 s | 23; 0 | 17; 5 |
| The connection opens behind them | 36; 7 | 32; 39 |
| 80 ms each way, with 10 ms of jitter | 0; 0 | 0; 0.6 |

Counting 8 or 16 times the variation as queue, in place of 4, lowered the 7% to 6 and 4, and raised the 0.6% to 17 and 64. Only the upper bound,
without the lower, left the first row 17% early.

At full size, `send_deadline` then held in seven runs of seven, on quieter hosts.

**Open:** a new connection cannot tell a constant queue from distance. And a host that stops between the last reading of the clock and the send call
makes a datagram late whatever the gateway does.

## False `late` reasons

The first case of each full-size run missed the checker's allowance by 2 to 3 ms. It allows a round trip, and knew only the configured link's. It now adds the
shortest that the real network has given the session. The rest is the client's: it too takes queues in both directions for a route, and then allows
up to 125 ms for a hidden queue. No client can [decide that](frame-age-estimator.md#what-no-client-can-decide), and both limits have expected-to-fail tests.

## Short holds

A hold loses nothing, and a desktop records only stalls of 100 ms. The gateway now sums the silences of 5 to 300 ms after which datagrams from
two addresses were overdue, and is degraded at 24% of 2 s. One slow host of desktops cannot cause that. The send time in the heartbeat is used, not
the capture time, so neither can a slow encoder.

A tenth of Network on 25 VMs, in one cluster, where a healthy gateway's silences fill 12 to 17% of the time:

| Measure | Runs | Moves as `degraded` | p99 of `idle`, ms | Smooth, % |
| --- | --- | --- | --- | --- |
| None | 3 | 0 | 36 to 38 | 99.65 to 99.77 |
| For each worker: the kernel's arrival times, joined with the worker's stalls | 4 | 217 to 520 | 36 to 38 | 99.57 to 99.76 |
| For each worker: read times | 4 | 286 to 556 | 37 to 40 | 99.39 to 99.77 |
| **For the whole gateway: read times** | Only at full size | 398 to 772 of 30,000 | | |

**Wrong guess, twice:** that a worker's silences are the gateway's. One gateway was left at 16 to 20% by `check`'s measure, which is permitted but not required. Its p99
was 88 to 157 ms without the moves, against 31 to 74 on the others. But the moves gained nothing overall, because they loaded the others' tunnels. In two runs of the third row another host
was really over 30%, and 58 sessions left it after 3 s. Destinations then refused from 16% of holds, which is probably why, so they now accept up to 20%.

At full size, `resume_time` failed 0 to 50 times in Network, from 3,434, but only 2 to 5 gateways had a gray failure or a long stall, against 54.

So on these VMs the measure keeps promise 5 and does not help the p99. A hold that all gateways share, for half a second in two, degrades them all for 10 s, and
sessions then stay on one that is worse.
