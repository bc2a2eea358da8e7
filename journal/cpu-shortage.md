# Slowing down in proportion when CPU time is short

**The target, 40% of the bytes with half of the CPU time, is met in the simulator and only in some real runs. The shares break at the start of a
load.** See [the last measurements](#shared-datagrams-a-livelock-and-the-quota).

## Problem

[The previous design](cpu-batching.md) batched frames at the desktops and lowered the pacing rate. Each frame still cost a send and
a report, so the rate dived to its floor. Under a cgroup quota no worker was ever saturated, so nothing was lowered and frames expired.

## Design

- **The measure** is the busiest thread's busy wall time, without the time for which it woke late, or the used part of the quota.
  It ends at 1, so the wait in the sockets and the time with work left over are added to it.
- **One variable,** the heavy flows' mean share, sets the pacing rate and their frame rate. It replaces three integrators.
  Light flows' frame rate falls only once that share is at its floor.
- **An encoder that ignores the target** is batched by the library. A frame waits only if the previous one was more recent than the
  batch delay, so an encoder that obeys never waits.
- **Stolen time** also idles the link, and the burst bound forbids making up for it. At first the pacing rate followed what was sent while
  the pacer's debt was full and short stalls explained it. [That rule is deleted](#the-rule-for-stolen-time).
- **Admission** scales the session count by the utilization that heavy flows at 30 fps would cause. It begins after a second of
  overload, and refuses only logins and balancing moves. A limited gateway asks for at most two moves a second.
- **The lab's encoders** capture nothing at a tick above the target, as the API asks. The next frame grows with the square root of
  the ticks that it covers. The checker counts the time since the first of them in the frame's delay and in the picture's age.

## Simulated

`full_gateway.toml` at a fraction of its size on one core, one run each. The calm mix has no storm, and every encoder adapts.

| Load, and its part of the CPU time | Design | Shown, % of no limit | Light fps | Light p99, ms | Share error, % |
| --- | --- | --- | --- | --- | --- |
| 0.5 of the mix, 39% | Previous | 14 | 60 | 27 | 27 |
| | New | 24 | 34 | 20 | 9 to 14 |
| 0.4 of the mix, 49% | New | 62 | 60 | 2.0 | 7.2 |
| 0.55 of the calm mix, 45% | New | 44 | 60 | 1.6 | No backlog |
| 0.4 of the mix on two cores, paused for 15 ms of every 30 | New | 25 | 60 | 21 | 14 |

With pauses, the link carries under half, and the storm's fixed keyframes no longer fit a share. Its flows are 42% of the bytes.

Of 800 call-center sessions that logged in to one core over 6 s, 422 were admitted and kept 60 fps at a p99 of 1.1 ms. When all
came at once, all were admitted and ran at 32 fps, with every second smooth. When one of two full gateways was killed, its 353
sessions resumed on the other within 0.8 s.

## What failed

| Attempt | Result |
| --- | --- |
| The total rate as the controller's state | The handshakes of a start drove it to 14 Mbps while there were no flows, and it took seconds to return. |
| One frame for each 33 KB of share | Not compared fairly, because of the row above. 66 KB for each weight, then 80 KB for each flow, leave the fixed storm a share that its keyframes fit. |
| One target of 0.9 at every depth | Under 10 Mbps a lower share saves only 6% of the CPU time, because turns shrink with it and doomed keyframes are still read. A slightly higher cost moved the result from 2.5 to 1.4 Gbps. A target that rises to 1 with the depth gave 2.4. |
| The same gain for any mix | With only light flows, the heavy range took 2.5 s to cross, in which almost nothing was sent. |
| Busy time alone as the measure | With periodic pauses it read 0.7 on saturated workers, because a pause begins when they have just caught up. |
| Forgiving the debt at each fall of the rate | With pauses, 1.26 Gbps against 1.42. |
| Turns of 50 ms in place of 28 | 43 light fps against 33 in the deepest case, but a share error over 10%. |

## Real processes

`benchmarks/cpu_shortage.py`, three runs on a 32-core EPYC VM whose cores waited for their host for 10 to 22% of their time. The runs
without a limit were invalid twice and collapsed once, so these are no clean figures. They needed 4.5 to 4.7 cores for 8.5 to 8.7 Gbps.

| Case | Shown Mbps | Light fps | Light p99, ms | Share error, % |
| --- | --- | --- | --- | --- |
| Half by cores, with 0.86 to 1.02 of the load | 1,412, 2,831, 1,473 | 17, 60, 15 | 69, 4.6, 70 | 87, 36, 37 |
| Half by quota | 1,599, 1,644, 1,453 | 15, 19, 15 | 106 to 126 | 52 to 302 |
| Half by stolen time | 283, 618, 717 | 14, 15, 15 | Infinite | 86 to 370 |
| Twice the cores, 30% stolen in gaps of up to 15 ms | 7,201, 8,689, 8,765 | 60 | 14 to 20 | 12 to 19 |
| 1,200 logins to one core | 43, 256, 325 | 6 to 25 | 20 to infinite | |

Counting a saturated worker's input then showed three causes that the simulator had hidden.

1. **Ingest probes answered each other.** Once both ends had given up the datagram path, the socket held 2 s of probes for good, at
   35,000 a second. With at most five answers a second, 400 sessions on one core went from 32 Mbps and no picture to 1,034 Mbps and 34 light fps.
2. **A batch delay moved a flow to TCP,** where a read took 15 µs against 4 for a datagram. So limiting light flows made each of their
   messages dearer. They now stay on datagrams.
3. **The share kept falling after a backlog had ended,** while the mean decayed, and needed 2 s to return from its floor. A fall
   now also needs the newest sample to be over the target.

A test with 20 light and 30 heavy sessions, whose encoders ignore the frame rate target, and a quota of 70% of 0.35 to 0.4 cores showed two more.

4. **The largest turn followed the pacing rate,** and was 4 KB at 130 Mbps. It now follows the real uplink.
5. **Waking was most of the cost,** because a quota leaves the threads mostly idle. A limited gateway now runs on the 2 ms tick.

With both, the heavy sessions went from 54 fps and 1,900 lost frames to 60 fps and none, but at 3.4 of their 25 Mbps, and with a light
p99 of 65 ms. They were not measured apart.

**The table predates all five corrections,** and the simulated figures all but the first. With all of them, the simulator shows 50% for 0.4
of the mix and 51% for the calm one, but 15 light fps for 0.5 of the mix. Other changes came in between, and the cause was not separated.

### With all corrections

On eight cores of a busy shared Xeon VM, whose speed varied by the minute. **The target is still missed.**

| Case | Shown Mbps | Light fps | Light p99, ms | Share error, % |
| --- | --- | --- | --- | --- |
| 0.3 of the mix: no limit, taking 1.3 cores; on one core | 2,640; 2,630 | 60; 60 | 3.2; 3.4 | 5.4; 5.2 |
| 0.4 of the mix without a limit, taking 1.6 to 1.7 cores | 3,502, 3,471 | 60 | 12, 28 | 5, 11 |
| The same on one core | 1,300 | 60 | 16 | 12 |
| Half by cores, with 1.16 and 1.27 times that load | 913, 356 | 42, 14 | Infinite | 239, 610 |
| Half by quota | 631, 487 | 15 | 131, 146 | 94, 83 |
| Half by stolen time | 28, 28 | 6, 7 | Infinite | 281, 425 |
| 1,200 logins to one core, of which 374 and 397 started | 99, 15 | 14, 1.4 | Infinite | |

In the last case the worker stays saturated with a third of the sessions active. The refused ones keep their connections, and
I suspect their heartbeats and probes, but did not count them. With stolen time the gateway used only 0.5 of the 0.8 cores left. A
real-time task stands in for the hypervisor there, so the starvation detector may have suspended one of the two threads.

Without segmentation offload, one run of 100 designers took 0.92 cores for 1.48 Gbps, and the TLS proxy 2.17.

## The rule for stolen time

In [the full-size Bytes run](full-size-runs.md), gateways at half of their uplink lowered their pacing rate in 34% of their seconds. One stall of
45 ms fills the pacer's debt at any load. The rule then took the sent rate, which was only the demand, for the capacity, fell to its floor, and
rose by 2% a second. I stopped one gateway at random, for exponential times, and deleted the rule. Each cell is one run with it, then without.

| Load; stopped time; mean pause | Time under 90% of the rate, % | Share error, % | Video, Mbps | Broken cases |
| --- | --- | --- | --- | --- |
| A gateway of Bytes; 20%; 15 ms. Real, beside 779f3ced | 20, 0 | | 10.1, 10.1 | 0, 0 |
| The same; 40%; 20 ms. Simulated, like the rest | 31, 0 | | 9.9, 9.1 | 0, 0 |
| 0.15 of `full_gateway.toml`; 20%; 15 ms | 25, 0 | 15.0, 8.5 | 9.2, 9.9 | 3,317, 0 |
| The same; 30%; 8 ms | 66, 0 | 24.0, 6.3 | 8.1, 9.5 | 7,237, 0 |

So it did harm even on the saturated gateways that it was written for. The slope of virtual time already lowers their shares. What it had gained is
the storm's own picture: 8 to 9 fps against 3 to 4, with no smooth second either way.

## Why a low share saved nothing

On two cores, `full_gateway.toml` showed 10 to 19% of its bytes and 15 to 26 light fps, in three runs of acbcf550. 779f3ced had shown 6 to 9%
and 45 to 60 fps. I counted the events of one core, in thousands a second.

| Load | Share, Mbps | Sent, Gbps | Read from streams, Gbps | Turns | Datagrams to desktops | Visits |
| --- | --- | --- | --- | --- | --- | --- |
| 0.6 of the mix, in a minute when the core sufficed | No limit | 5.8 | 5.6 | 40 | 17 | 138 |
| The same, limited | 2 to 3 | 1.5 | 4.7 | 27 | 18 | 89 |

A quarter of the bytes took the same core. Utilization was nearly flat in the share under 6 Mbps, so each burst of logins or keyframes
lowered the share for good.

| Cause | Change |
| --- | --- |
| Every keyframe of the storm was requested, and replaced the started one, which had no chance either. | It is not requested if it needs over 1.5 times the share. At 1.15, a storm at 9 Mbps showed 5% of its bytes in place of 64%. |
| A turn was 28 ms at the share, so a frame at 15 fps took three. | 70 ms for adaptive encoders, which are not backlogged. |
| The storm's deltas were read, and then discarded. | Their credit is 2 KB while its keyframes do not fit. |
| Each discarded frame cost a datagram to the desktop. | Consecutive ones share a notice. |
| The share fell by up to 12% in each update, and rose by 2%. | Under 10 Mbps it falls with under a third of the gain, and it rises with twice the gain. A backlog lowers the rate only while it lasts. |
| Saturation counted from 70%, which a 2 ms tick reaches at a utilization of 0.85. | From 90%. |
| 120 logins a second overshot the session limit by 120. | The second of overload counts from a load of 0.6. |

On two cores of an EPYC VM, one or two runs each, with the first and fourth changes in all. The gains differed slightly from the final ones.

| Variant | Shown Mbps | Light fps | Light p99, ms | Share error, % |
| --- | --- | --- | --- | --- |
| Turns and credit | 1,783, 1,756 | 47, 56 | 36, 22 | 71, 184 |
| Turns, and no saturation term | 2,154 | 53 | 23 | 46 |
| Turns, credit, no saturation term, and a floor of 5 Mbps | 2,645, 2,416 | 59, 55 | 8, 23 | 51, 32 |
| **Turns, credit, no saturation term, and the gains** | 2,640, 2,493 | 60, 60 | 6.2, 7.0 | 39, 30 |

With three such runs on the machine at once, each core was much slower, and every variant stayed at its floor. Long turns alone then
gave 1,537 Mbps against 1,124. [The final figures](../docs/benchmarks.md#cpu-cost) are 2,080, 3,429 and 2,953 Mbps.

One run each of `cpu_shortage.py --scale 0.3` on six cores of a busy Xeon VM kept 60 light fps, where it had been 6 to 15. It showed 24% of the bytes with half
by quota, 36% with half stolen, and 78% with 30% of twice the cores stolen. The first two broke `fair_share`, the last two `gateway_rate`, and each had one
other broken case. Of five runs with 1,200 logins to one core, two kept 58 to 59 fps for about 815 admitted sessions, and three lost most of their smooth seconds or a third of them
while the machine was loaded. So the earlier session limit is not shown to help.

## Shared datagrams, a livelock and the quota

**Shared datagrams.** In a shortage a light flow's cursor already waited for its frame, but took a datagram of its own on both hops. It now travels in the
frame's header to the gateway. There, urgent messages of up to 255 bytes follow a frame that fits one datagram, if the path has no loss and
carries that datagram in 150 µs. The mix on one simulated core, one run each:

| Fraction of the mix | Shown, %: before; after | Share error, % | Ingest datagrams; message datagrams to clients, in thousands a second |
| --- | --- | --- | --- |
| 0.4 | 67; 84 | 4.8; 4.8 | |
| 0.45 | 32; 64 | 11.2; 8.4 | 28.6 to 19.9; 16.3 to 10.8 |
| 0.5 | 28; 32 | 49; 8.6 | 31.6 to 22.5; 18.1 to 11.6 |

So a core carries an eighth more for the same result. The step from 64 to 32% is the storm's: under a share of 10 Mbps its keyframes no longer fit. The new run at 0.4
broke `gateway_rate` in 7 windows, from the storm's first second.

**The livelock.** With 0.7 of the mix on one simulated core, the gateway sent 0.2 of its 1.7 Gbps for 2.5 s. Reading took the core, frames expired, and their
notices, grants and keyframes added input, while the share fell with its low gain. It now falls by 30% in each update while the gateway is saturated and sends under half of the heavy
flows' shares. That state then lasts 0.5 s, and 1,696 windows break in place of 28,641. A trigger on the wait in the streams changed nothing, because
that wait stayed under 25 ms. From 0.8 of the mix on, the gateway does not recover. With the whole mix, 14,000 frames a second came with 36,000 datagrams to desktops and 29,000 messages to clients.

**The quota.** Eight threads on a quota of two cores spent it on waking, and were stopped sooner in each period. The thread count now follows the quota.
Real processes on a 32-core EPYC VM, where the mix takes 4.0 cores and shows 8,755 Mbps:

| Case | Shown, % | Light fps | Light p99, ms | Share error, % | Cases of `session_start` |
| --- | --- | --- | --- | --- | --- |
| Quota of 2 cores, eight threads | 19, 19, 19 | 15, 36, 37 | 83, 39, 37 | 50, 33, 34 | 66, 6, 102 |
| **The same, two threads** | 26, 27, 31 | 60, 60, 60 | 5.4, 6.5, 4.5 | 23, 41, 13 | 22, 25, 0 |
| Eight threads that pause to spread the quota over its period; not kept | 18, 18 | 27, 16 | 39, 60 | 72, 73 | 152, 33 |
| Two cores | 57, 31 | 60, 60 | 5.1, 6.3 | 47, 58 | 0, 0 |
| Half of four cores stolen, in gaps of up to 15 ms | 13, 15 | 16, 16 | 114, 89 | 125, 157 | 47, 32 |

The first two rows alternated. The others are of an earlier build, without the livelock's rule. **Wrong guess:** that the kernel's long stops were the
quota's harm. With stolen time the gateway uses 1.5 of the 2 cores that remain, and about 100 threads a run are [suspended](starved-threads.md) and probe.

With two cores or two threads, **every broken window starts before second 4**, in the wave of logins or at the storm's start. The shares then hold. In the simulator,
the two worst flows had been sent all that they offered before the storm, and the same as the others in it. While the pacing rate is lowered, the checker's
ideal server has only the capacity that the gateway sent, so it seems never to drain a backlog that the gateway has shed. That would explain errors of
about 30% in the windows across the storm's start, but not those of 11% in it, nor the logins'. So the checker is unchanged. Not batching fixed encoders raised the errors.

Of 1,000 agents that logged in to one simulated core over 8 s, 339 were admitted and kept 60 fps at a p99 of 1.0 ms. The others reported `fleet_full`.

## Open

- Shares are off by over 10% in the windows in which the share changes steeply, as when all sessions start together.
- Under 10 Mbps the storm shows nothing, and it is 42% of the bytes. Its share is still sent, and each 300 KB keyframe read for it.
- `check` exempts a refused login only at `max_sessions`, so a run in which a gateway is full by its CPU time fails `session_start`. An exemption
  would have to trust the gateway's own measure.

## Rules beside the share

Once heavy sessions at 30 fps would take 80% of its CPU
time, after a second over 60%, it is `full` for logins. Resuming sessions still get a slot, up to `max_sessions`.
With under half of the CPU time, light sessions fall to 15 fps or lose frames.

The pacing rate stays high enough for keyframes if most encoders ignore their targets. From a mean share of 38 Mbps down, light flows' cursors come to
travel with their frames. Under 10 Mbps, the desktops keep the deltas of a storm whose keyframes no longer fit.

Workers then wake every 2 ms. The desktop library batches the frames of an encoder that ignores that target. Stolen time alone lowers nothing.

Weights do not apply in a socket. So overdue reads get more time than sending, and lower the pacing rate until
they are done. While a burst of handshakes takes the workers' cores, new sessions wait for their first keyframe grant.
Resuming sessions do not.

One 8 s run of the full gateway with audio in every session took 5.1 cores and 410 MB, against 4 cores without it.

## The steps of the share

| Mean share | Effect |
| --- | --- |
| Any | The pacing rate is that share for each heavy flow (over 2 Mbps). |
| 38 to 10 Mbps | Heavy flows' frame rate target falls from 60 to 15. |
| 10 to 3 Mbps | The share falls slowly, because that saves little. |
| Under 3 Mbps | The pacing rate stays, and light flows' frame rate target falls to 15. |
