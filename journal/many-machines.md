# Questions that need separate machines

One 32-core machine carries one full gateway with its test rig, and no more: `full_gateway.toml` keeps about 19 of its
cores busy. Three questions remain.

1. **The fleet.** Do the five promises hold for 30,000 sessions on 40 gateways, with a storm and two kills, and is the
   cost per session that of one gateway? An 8-core host collapses under 1,000 light sessions with their gateway and rig,
   so the smallest cluster with slack is 120 such hosts.
2. **A real power loss.** SIGKILL leaves the page cache and the shared memory intact, so no test on one machine shows
   that the ledger's log is synced. Does it open, and how much does it lack?
3. **A real partition.** The relay's partitions keep the kernel's TCP connections healthy. Does failover take the same
   time when the kernel's own packets vanish?

## Partition and power loss

Two gateways on their own machines, and 20 sessions on libvuora on a third, at 30 fps. All traffic crossed the network.
One run. Gaps are between shown frames, on the clients' clock.

| Fault | Sessions | Gap, ms |
| --- | --- | --- |
| One gateway cut off from all machines | 10 | 543 to 645 |
| Power loss of the other (its kernel came back at once and sent resets) | 20 | 307 to 376 |

The emulated power loss dropped unsynced writes but spared the shared memory, which gave the true count.

| Copy of the dead gateway's ledger | Sent datagrams | Marked |
| --- | --- | --- |
| Its shared memory | 82,877 | complete |
| Its disk alone, also after a restart | 80,958 | may lack its tail |
| The other gateway's, from the endpoints' handover | 82,877 | may lack its tail |

The disk alone lacked about 0.5 s, so the 100 ms bound rests on the handover, which here lacked nothing.

A later run cut the power of one machine that held two gateways, their SQLite archive and all 20 sessions, and removed the
shared memory. An unsynced control file came back empty. An appended key, new token files and a revocation survived. The 10
closed sessions had the relay's 38,575 datagrams in the log and in the archive. The open ones had 11,289 of 11,664, marked.

## The fleet

These runs used an earlier, lighter `fleet.toml`. **The target is missed.** It ran twice at full size with no clause broken, but `check` declared both runs
invalid, because some relays ran late. No run with several gateways on separate hosts passed.

The hosts were VMs of 8 cores that lost up to 32% of their time to other VMs. Their network is a tunnel that takes about
one core of each host, and speeds differ by up to a factor of 2 between hosts. Each row below is one run.

### Full size

30,000 sessions, 40 gateways on 40 hosts, and the desktops and clients on 80 more. All traffic crossed the network, except
between the 20 storm sessions and their gateway. Run 2 had the same build and scenario, with the gateways moved to hosts
that had lost little time in run 1.

| | Run 1 | Run 2 |
| --- | --- | --- |
| Clock error, at most | 2.4 ms | 2.8 ms |
| Relays over 20 ms late for over 10% of the run, of 120 | 16 | 9 |
| Worst lateness of the rig | 767 ms | 569 ms |
| Promises that hold; the others are inconclusive | 2, 4 | 2, 4, 5 |
| Inconclusive cases of `true_reason` | 2,830 of 226,386 | 333 of 86,849 |
| Inconclusive cases of `pacing_rate` | 3,901 of 3.8 million | 5,723 of 3.9 million |
| Inconclusive cases of `resume_time` and `session_start` | 12 and 4 | 0 |
| Silent kill: sessions, median and worst resume | 823, 1.23 s, 4.34 s | 804, 1.22 s, 1.80 s |
| Ordinary kill | 736, 0.70 s, 2.03 s | 727, 0.70 s, 1.96 s |
| Largest error of a 1 s share | 6.3% | 7.6% |
| Idle sessions: median and p90 frame delay, frames within 100 ms | 6.0 ms, 16.9 ms, 94.3% | 5.4 ms, 12.2 ms, 97.3% |
| Smooth seconds | 44% | 46% |

In run 2 the late relays belong to six gateways, with a lateness that stays near 200 ms. That suggests a limit on those
hosts' outgoing traffic, which was not confirmed. The low count of smooth seconds probably comes from the 5 fps trace:
attempt 6, at 10 fps, had 99%.

**The scenario was lightened to fit these hosts.** 29,000 sessions play 5 or 10 fps in place of 60, with a fifth of the
bytes. Requested keyframes are 30 KB and the uplink is 700 Mbps. Links are 15 ms longer, to hide the time between hosts.
So these runs say nothing about 30,000 sessions at 60 fps.

### Cost per session

After run 2, each gateway's three hosts ran one gateway with 750 sessions of the same mix, with no storm or kill. The 37
gateways without a storm or kill used a mean of 29.8 s of CPU in the fleet, and 25.2 s alone: **18% more** (2% to 29% by
host). The fleet's figure includes 750 standbys each, and about 40 moved sessions for the last 6 s. It is only an
indication: the fleet run is invalid, and only 22 of the 40 single runs passed. Of the others, 10 were invalid, 7 broke
`pacing_rate` (below), and one, whose relay was late for 75% of the run, broke `one_outcome`.

### Smaller attempts

"Standbys" means that only standby connections and moved sessions crossed the network.

| | Gateways, hosts | Crossed the network | Change | Clock error | Result |
| --- | --- | --- | --- | --- | --- |
| 1 | 3, 9 | 2/3 of the sessions, and standbys | 1,550 sessions | not kept | The storm overflowed a trunk, and the relay died. |
| 2 | 5, 15 | The same, without the storm | 750 sessions a gateway from here on | not kept | 0% smooth; rig 2.8 s late |
| 3 | 4, 8 | Half, and standbys | Lighter mix, no kills | not kept | Collapse at 7 s; rig 8.3 s late. On 4 hosts: no result, cause unknown. |
| 4 | 4, 8 | The same | None; CPU by thread | 2.3 ms | Collapse at 4 s, with no relay thread over 75% |
| 5 | 4, 12 | All but the storm | 3 gateway threads | 1.1 ms | 77% smooth; `fair_share`, `pacing_rate` and `session_start` broken |
| 6 | 4, 4 | Standbys | 10 and 15 fps | 1.0 ms | Valid, 99% smooth; `pacing_rate` broken |
| 7 | 16, 16 | Standbys | Two kills | no result | A relay did not exit. |
| 8 | 16, 16 | Standbys | 5 and 10 fps, half the bytes | 1.9 ms | Invalid, rig 7.1 s late; `one_outcome` broken |
| 9 | 5, 15 | All but the storm | One kill, 3 relay threads | 2.4 ms | Invalid: 8 late relays |
| 10 | 5, 15 | The same | No BBR on trunks | 2.4 ms | Invalid: 2 late relays; worst resume 1.57 s |
| 11 | 16, 16 | Standbys | The same build, two kills | 2.4 ms | Invalid: 16 late relays; `queue_time` broken (first case 254 ms) |

Attempts 8 to 11 had a trial version of the estimator change below, and the full runs did not. Five runs of one gateway on
three hosts beside attempt 9 gave three passes, one invalid run and one broken `pacing_rate`.

- **Wrong guess: one saturated relay thread.** In attempt 4 the relay threads were even. Steering did correlate with
  placement at three hosts a gateway, and placement no longer uses the link index.
- **One gateway thread.** The default thread count follows the uplink's rate, and is 1 at 1 Gbps. With 770 sessions at
  60 fps on one host, that thread was at 99% and 4% of seconds were smooth. Three threads gave 58%, with the host 79%
  busy and promises 2, 3 and 5 broken. Lower frame rates then gave 97%. The default still ignores the session count.
- **Heartbeats.** From 15 to 10 fps the load hardly fell: a host sent about 120 TCP segments a second for each session.
  The runner's estimate ignored them and chose 2 relay threads in attempt 8. It now counts them.
- **BBR.** The accepting side of a trunk kept the system's default, which paces. Compare attempts 9 and 10.
- **Trunk packet rate.** Attempts 5 to 8 flushed at most 4 trunks in a round, which multiplies the lateness of a slow
  round. Now small packets wait up to 10 ms, and sessions are divided by standby, which halves the trunks in use. Neither
  was measured by itself.
- **The relay that did not exit** probably polled a socket whose every read failed. A failed read now closes the stream.
  The hang was not reproduced, and did not recur.

### A fault in the capacity estimator

`pacing_rate` broke in 9 of 45 runs of one gateway on three hosts, with first cases of 1.26 to 1.56 times the link. Logged
trains show why. A new path's base delay rests on one or two samples. If a host delayed those by a millisecond, the first
train proves too high a rate, and a light flow's later trains are too noisy to lower it.

The trial change measures that train again whenever the base delay falls, for 4 s. On the same hosts, 2 of 5 runs broke the
clause without it, and 0 of 10 with it (two of those were invalid). It underestimated in one seed of
`OverloadedHostDoesNotLookLikeSlowLink`, and in five when it also used the later jitter. Limiting the revision to 0.65 of
the estimate passes that test; that version has not run on separate hosts.

## The fleet at 60 fps

Question, written before the runs: with the cheaper rig, do the five promises hold for 30,000 sessions at their real
60 fps on 40 hosts of 8 cores, each with one gateway and its sessions? Eight hosts come first, to show whether one host
carries its 750 sessions beside the trunks, and whether the network carries a gateway whose sessions are all remote.

| Gateways, hosts | Layout | Result |
| --- | --- | --- |
| 8, 8 | Sessions beside their gateway; one trunk for each pair of hosts, 4,000 flushes a second in turn | Invalid: hosts 80 to 94% busy, 1 core of it in the tunnel |
| 8, 8 and 6, 6 | All hosts flush together every 10 ms; no kill | The tunnel takes 0.2 core. No clause failed, but hosts are up to 86% busy, and relays were late for up to 26% of the run. |
| 5, 15 | All sessions on other hosts, links 20 ms longer, one kill | Invalid. One gateway's host lost 27% of its time to other VMs. The sessions of the storm's gateway were 200 ms late. |

So 40 hosts are too few. One TCP stream between two hosts reached 1.04 Gbps, which probably explains the lateness of
200 ms here and in the earlier runs. My guess that TCP's receive window caused it was not reproduced on loopback. Heavy
sessions, 5% of the sessions with over a third of the bytes, now stay on their gateway's host.

The question for 120 hosts is the same, with that layout.

### Full size at 60 fps

**The target is still missed:** no clause was broken, but both runs were invalid. The 40 fastest of 130 hosts ran the
gateways. Idle and call-center sessions and all standbys crossed the network. The 1,500 heavy and storm sessions stayed
on loopback unless they moved. A third of the hosts lost over 10% of their time to other VMs, and the worst 61% and 74%.
The build had an ingest change in the gateway that was later reverted, because it collapsed under load.

| | `fleet.toml` | Light groups at a fifth of the bytes, with 30 KB keyframes |
| --- | --- | --- |
| Clock error, at most | 2.0 ms | 2.2 ms |
| Late relays, of 120 | 50 | 13 |
| Promises that hold | 2, 4 | 2, 3, 4, 5 |
| Inconclusive clauses | Six | `true_reason` |
| Silent kill: median and worst resume | 0.79 s, never | 0.73 s, 1.67 s |
| Ordinary kill | 0.29 s, 3.59 s | 0.22 s, 1.86 s |
| Largest error of a 1 s share | 70% | 8.5% |
| Smooth seconds | 63% | 93% |
| From the command to the verdict | 89 s | 88 s |

Most hosts with late relays had a third or more of their cores idle, and fewer bytes helped, so the limit is probably the tunnel on
hosts that lose time.

After the first run, 39 sets of three hosts each ran one gateway with 750 sessions of the same mix: 24 passed and 15
were invalid. The 37 gateways without a storm or kill used 34.3 s of CPU in the fleet and 28.4 s alone, **21% more**. The
fleet's figure includes standbys and moved sessions, and comes from an invalid run.

### Two more runs, with the light groups at a fifth of the bytes

In the runs above, single trunks queued for up to 700 ms with no retransmission. Trunks now use Reno and a large receive
buffer. That was not measured by itself, and did not cure it: a queued trunk showed a round trip of 74 ms, against 3 ms
when idle, and losses. Both runs had the final gateway, and ran at a nice value of 4 so that the tunnel came first.

| | 160 hosts | The 120 of them that had lost the least time |
| --- | --- | --- |
| Hosts that lost over 10% of their time | 79 | 36 |
| Late relays | 14 | 0 |
| Inconclusive clauses | `true_reason`, `queue_time`, `fair_share`, `resume_time` | `fair_share`, in 18% of windows |
| Silent kill: median and worst resume | 0.73 s, 4.42 s | 0.72 s, 1.33 s |
| Ordinary kill | 0.24 s, 2.76 s | 0.20 s, 1.60 s |
| Largest error of a 1 s share | 11% | 44% |
| Smooth seconds | 94% | 98% |

**Open:** the second run's share error began with the storm, on a host that was 27% idle with 3% steal time. `check`
excuses a failure when any host lacks CPU time, so this one may be the product's.

### 1,000 gateways

The relay had 11 threads with a UDP socket for each gateway. Threads times gateways is now at most 4,096. With 1,000
background sessions at 60 fps, even 40 gateways kept 19 of 32 cores busy, and the run with 1,000 did not finish in 90 s,
so the scenario now has 200. An idle gateway takes about 0.7% of a core on a busy host, so 1,000 overload 8 cores: three
such runs were invalid, and `membership.py` did not converge in 230 s. A failed policy exchange is retried with eight
peers, which probably deepens such an overload. With 40 gateways on 8 cores, the worst resume was 691 and 690 ms.

On 32 cores, three runs with 1,000 gateways passed, with worst resumes of 719, 701 and 703 ms, against 688, 682 and
687 ms with 40. The host was half busy, and the rig stalled for up to 142 ms; in the run examined, at each change of membership.

## Finding a layout that can be valid

Question, written before the runs: is the run valid, and do the five promises hold, if only the idle sessions leave their
gateway's host? They are 63% of the sessions and of the rig's CPU time, but few of the bytes, so the gateway's host should keep
spare cores while its tunnel carries little. That needs 80 hosts. `check` now excuses a case only by the hosts that carry it, so
the runs also show whether the 44% share error was the product's. A few hosts come first.

The premise was wrong: an idle session sends 0.48 Mbps, and a call-center one 0.72.

| Gateways, hosts | Layout | Result |
| --- | --- | --- |
| 6, 6 and 4, 4 | All sessions beside their gateway, no kill | No overloaded process, but hosts 12 to 32% idle. `fair_share` broken, by up to 99%. |
| 4, 8 | Half of the light sessions on one other host each | The gateways' hosts were no more idle, and two of four trunks were over 100 ms late at about 200 Mbps. |
| 14, 14 | Beside their gateway, one kill | Invalid: hosts 8 to 28% idle, 4 late clients, worst resume 3.6 s. |

**The share error was the product's.** With 188 sessions on 205 Mbps, the simulator broke the clause too: flows whose keyframes
cannot cross in 250 ms at their share got far less than that share. That simulation passed before the runs below, but see run 4.

So loopback does not leave enough CPU time, and one trunk cannot carry a gateway's traffic. But in the 14-host run, the gateway
that was to be killed had its 750 light sessions on 13 other hosts, and its relay was at most 13 ms late.

### Many trunks for each gateway

The question for the full size is the same, on 120 hosts, with each gateway's light sessions divided among
ten hosts instead of two.
The 80 hosts without a gateway form a grid of 8 by 10, by primary and standby, so a gateway uses
about 18 trunks for them. The 120 fastest of 136 hosts ran, at a nice value of 4, with `fleet.toml` unchanged.

In run 1, no process was overloaded, and the gateways' hosts were 22 to 53% idle. One case failed, which made the run invalid: a
session that lost its primary and its standby together resumed after 2.46 s. `check` excused it, because its new gateway's relay
was up to 46 ms late, but the cause looks like the product's. Its pacing limit had expired in the gap. The ramp from 2.4 Mbps
stopped at 3.3 on a 50 Mbps link, three keyframes were late or expired, and the estimate was 3.5 Mbps at the end of the run.

The 37 gateways without a storm or kill used 30.0 s of CPU, and 27.1 s alone on the same host with 750 sessions: **11% more**. Of
those single runs, 20 passed, and 17 were invalid, because each has only two trunks.

**The target is still missed.** The next section describes runs 5 to 7.

| Run | Overloaded relays | Promises that hold | Failed cases | Worst resume | Share error | Smooth seconds |
| --- | --- | --- | --- | --- | --- | --- |
| 1, invalid | 0 | 1, 2, 3, 4 | 1 of 1,531 resumes is inconclusive | 2.46 s | 9.1% | 98.3% |
| 2, valid | 0 | 1, 2, 4, 5 | `fair_share` is broken in 1.8% of windows | 1.96 s | 19.9% | 97.7% |
| 3, invalid | 3 | 1, 2, 3, 4 | 8 resumes are inconclusive | 2.85 s | 7.3% | 97.2% |
| 4, invalid | 15 | 2, 4 | `fair_share` is broken in 49% of windows; four clauses are inconclusive | 2.74 s | 90% | 91.8% |
| 5, invalid | 2 | 1, 2, 4 | `fair_share` is broken in 5 of 20,382 windows; 12 resumes are inconclusive | Never | 13.9% | 95.8% |
| 6, invalid | 1 | 1, 2, 4, 5 | Half of the windows are inconclusive | 1.60 s | 86% | 98.1% |
| 7, invalid | 13 | 1, 2, 4 | `fair_share` is broken in 8 of 20,480 windows; 1 resume is inconclusive | 2.29 s | 18.7% | 94.6% |

- **Run 2**, after a change to the ramp, was the first valid run, and broke `fair_share`. At 10.95 s, the storm's gateway fell
  2.7 MB behind. For the next 0.5 s its other flows sent 670 instead of 810 Mbps, and the storm's flows took the rest, 15 to 20%
  above their share. The light flows' rows were not kept, so the cause is unknown.
- **Run 3** had three overloaded relays. The five late resumes examined were all on one of their hosts, which was 20% idle.
- **Run 4** reused those hosts, with the gateways on the ones that had been most idle. My guess that this would help was wrong:
  15 relays were overloaded. The storm's was not, yet its flows got as little as a tenth of their share, from before the storm
  on, at a share of 9 Mbps. That looks like the fault of the small runs, so it is probably not fully fixed.

### 1,000 gateways again, at 07d566b

Two of three runs on a 32-core Zen 3 VM collapsed: desktop 0 was late for 75% and 60% of the run, and no session moved. The
first had 17% steal time, but the other only 1.7%, and it broke `ledger_delivery` in 52 cases. The three earlier runs had
passed on another host, so this may be a regression. The runs' records were not kept. My first guess: a new fleet now
refuses tokens until each gateway has read the archive, and refused desktops dial down a list of 1,000.

A fourth run, at ca14f58 on another VM with 13% steal time, collapsed too, and its logs point at etcd. The three members took 5.9
cores, 8,860 listings and 5,956 lease renewals timed out, and the gateways logged 32,739 changes of the fleet. A failed watch lists
all 1,000 entries again within 1.1 s, which delays renewals until leases expire, and each expiry is another change. The
directory's code has not changed since the runs that passed. [directory.md](directory.md) has the fix.

## The fleet after the grant fix

Question, written before the runs: do the five promises hold on 120 hosts, now that grants do not depend on the capacity
estimate ([share-errors.md](share-errors.md))? If the storm's flows exceed their share again, which hosts' flows left that
capacity? A fleet of 8 would not answer this, because two kills would add a third to each survivor's load, in place of 5%.

- **Run 5** broke `fair_share` in 5 windows, of one flow whose capacity estimate was three times its share. All nine late resumes
  examined were on one slow host; see [cpu-overload.md](cpu-overload.md). Both were fixed before run 6.
- **Run 6** resumed every session within 1.6 s. After the kills, the storm's host lost 16 to 24% of its time to other VMs, and its
  gateway sent as little as 730 of 1,152 Mbps. The light flows go first, so the storm's flows bore all of that.
- **Run 7** reused run 6's hosts, with the three slowest gateway hosts replaced. As in run 4, the second run on the same hosts was
  far worse, and I do not know why. The 8 broken windows begin just before the storm, when a flow emptied its queue at six times
  its later share.

An idle session sends 0.78 Mbps for 0.49 of payload, so probes and headers take about 200 Mbps of each gateway.

A loop of arithmetic chose the hosts badly: the slowest gateways of runs 5 and 6 ran on hosts that it had ranked among the
best 40. From run 8 on, every host first runs a small scenario at the same time, and is ranked by its CPU and steal time.

### Runs 8 to 10, at 8c90e09

docs/benchmarks.md has their figures. They shared one cluster, and had the storm on the fastest host. `fair_share` held in all
three, no clause was broken, and **all were invalid**. Run 7's surplus had no targeted fix, so it may recur.

Choosing hosts does not make a run valid. In runs 8 and 9, one gateway's host lost 39% and 51% of its time, and all ten hosts of
its light sessions then counted as late. It was a different host each time, and each had ranked among the best. A gateway's host is
about two thirds busy, with 31 s of CPU time in the gateway and 26 s in the relay. A valid run needs either of them to be cheaper,
or hosts that are not shared.
