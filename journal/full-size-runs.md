# 30,000 sessions on many hosts

## Questions

1. A tenth of the fleet, on 24 VMs: how many light sessions can one VM's gateway carry, given [its packet rate](host-network.md)?
   What starts the first move without a fault, in either layout?
2. The full size: does anything grow with the number of gateways or hosts, and do the targets hold beside the slowest of 240 VMs?
3. The full size again, with 6 cores for each VM, 22 peers for each host and a host for the services: how much of the first runs' failure was the rig's?
4. A tenth again, on 25 VMs: does our own load, or the size or the idle policy of a VM, cause the stolen time? Which clauses fail on hosts that have their time?
5. The full size a third time: what remains once those are fixed?
6. A tenth of Network, on 25 VMs: does detecting short holds help users, or only move more sessions? Why are gateways left that `check` finds healthy?
7. The full size a fourth time, three runs of each layout: what holds in the release, and what does a lone gateway cost on the same VMs?
8. Bytes at full size, three runs: does it pass `check` with `reroutes_on_silence = false` in every group, and nothing else changed?
   [All three were invalid](#bytes-without-rerouting), so this is open.

The VMs are shared AMD EPYC machines with an MTU of 60,000. Every figure is one run. **No full-size run has passed.** A third of Bytes has, on 6d30e454.
[The fourth runs](#the-fourth-runs) are the release's, and [slow hosts](slow-hosts.md) answers question 6.

## The first and second runs

### A tenth of the size

Network layout: 3,000 sessions on 12 gateways, with a storm, one silent kill and a drain. Rows with one letter shared a cluster.

| Cluster, cores | Product | Stolen, % | Light p99, ms | Smooth, % | Dials for each session | Moves | Verdict |
| --- | --- | --- | --- | --- | --- | --- | --- |
| a, 4 | 413a192c, TCP ingest | 4 | 40 | 99.7 | 5.6 | 571, one false | Valid; `true_reason` 39, `fair_share` 358 |
| a, 4 | The same on 8 gateways | 7 | infinite | | 90 | 11,113 | Collapse |
| b, 4 | 413a192c | 9 | 153 | 97.8 | 10.2 | 688 | Valid; six clauses |
| c, 4 | With datagram ingest, shortly before 97a53014 | 17 | infinite | 76.6 | 19 | 2,211 | Invalid |
| c, 4 | The same with `noqueue` | 17 | infinite | 79.4 | 24 | 2,578 | Invalid |
| c, 4 | The same on 8 gateways | 18 | infinite | 23.8 | 93 | 15,817 | Collapse |
| d, 4 and 8 | 6df5f05b | 21 | infinite | 68.8 | 40 | 4,862 | Invalid |
| e, 4 | With the ends' back-off, shortly before 89c3aa9b | 16 | infinite | 90.4 | 9.7 | 1,633 | Invalid |
| e, 4 | The same with TCP ingest | 14 | infinite | 93.8 | 11.0 | 2,184 | Valid; seven clauses |
| f, 6 | With a bound on moves, shortly before cc81616f | 19 | infinite | 85.2 | 14 | 1,451 | Invalid |

The Bytes layout had 88% smooth seconds in cluster b and 64% in d, both invalid. The stolen time differs more between clusters than
the builds do, so only rows of one cluster, or with like stolen time, compare.

**The hosts alone can fail a run.** In cluster f, eight lone gateways ran side by side, each with 250 such sessions on two other VMs and no
fault. Four passed, with a p99 of 12, 18, 20 and 62 ms. In the other four, one of the three hosts lost 21 to 48% of its time. A lone gateway cost 2.3 to 3.0 ms of CPU
time for each session-second, with a median of 2.5.

#### What starts the first move

Whole gateways were left as `gateway_degraded`, from the second second on. **Wrong guess:** that the stall threshold for the desktops' streams
mistook delay for loss. In all but one of 16 such events the gateway's host had lost 40 to 64% of its time in the seconds around it, while the gateway's
longest gap was mostly 20 to 80 ms. By promise 5 that is a gray failure, and the product was right. `check` saw only stalls of over 20 ms, and
blamed it. Commit 5f832a15 therefore counted a host's stolen time as stalls, and listed such moves as `stolen_time`. **That was reverted,**
because it only widened the clauses: it permitted a move from 15% of stolen time, and never required one at 30%. Clusters d to f and all
full-size runs were judged with that rule, and failed anyway. Without it, `check` finds no cause for most of those moves.

Such moves still do harm here. The sessions do not return, the other gateways fill up to their 334 slots, and in the Bytes layout all of
the moved traffic begins to cross the network.

#### Tried without a gain

| Change | Result |
| --- | --- |
| The rig wakes every 3 ms in place of 1 ms, on every other host of cluster e | The same CPU time: 51% against 49% busy. Dropped. |
| 8 cores in place of 4, on half of cluster d | A host of the ends survived 34% stolen time and collapsed at 46%. With 4 cores, one suffered at 18% and collapsed at 40%. |

### The full size

**The Network layout is 120 gateways of 250 sessions, not 40 of 750,** because [a VM cannot carry more](host-network.md#sizing). Bytes has 480
gateways, two on each host beside their sessions' ends. Each run has 10 s of logins, 5 s to settle and 60 s measured.

| Runs | Product | Hosts | Kills |
| --- | --- | --- | --- |
| First | 6df5f05b with an early form of 89c3aa9b | 240 of 4 cores. Standbys everywhere, and the services beside sessions | 10 s into the storm |
| Second | a3d3b06f. Its cap on degraded gateways broke promise 5 in simulation, and has since been removed | 241 of 6 cores. In Network, 22 peers for each host, and the services alone | At the storm's peak |

| Figure, over all frames | Target | Network, first | Network, second | Bytes, first | Bytes, second |
| --- | --- | --- | --- | --- | --- |
| `check` | Passes | Invalid; 13 clauses | Invalid; 12 | Invalid; 10 | Invalid; 5 |
| Validity scopes over 5% | 0 | 126 of 130 | 9 of 130 | 488 of 488 | 255 of 489 |
| Stolen time: mean; hosts over 25% | | 14%; 32 | 19%; 69 | 14%; 32 | 23%; 91 |
| Sent to clients, Gbps | 200 for Bytes | 16 | 26 | 157 | 204 |
| Storm's peak, % of the uplink | 120 | None: its gateway had collapsed | 135, for 3 s | 128 | 133, for 3 s |
| Light frames lost, % | | 33 | 3.0 | 9.9 | 2.8 |
| Light p99, ms | 25 | Infinite | Infinite | Infinite | Infinite |
| Smooth seconds, %, with the storm's | 99.5 | 40.4 | 90.5 | 68.3 | 86.6 |
| The same without a late rig | | 60.6 | 97.4 | 99.6 | 99.5 |
| Longest freeze, s | 2 | 66 | 35 | 40 | 10 |
| Sessions with no picture for two whole seconds | 0 | 21,290 | 678 | 4,384 | 764 |
| Moves for `load` or with no cause, for each 100 sessions | 1 | 43 | 7.3 | 15 | 1.2 |
| Moves as `stolen_time`, the same | | 27 | 23 | 31 | 8.7 |
| Dials for each session, with those for faults | 6 | 43 | 9.5 | 14.8 | 9.7 |
| Gateway's CPU time for a session-second, ms | 3.1 for Network | 4.3 | 3.6 | 7.0 | 7.7 |
| End of the scenario to the verdict, s | 30 | 84 | 45 | 72 | 51 |

Bytes has no light group, so its light frames here are those of `office` and `home`. The cost's target is 1.25 times the lone gateways' 2.5 ms, which
an earlier build gave on other VMs. No lone gateway ran the Bytes load. The product, the cores and the placement all changed between the first and second runs, so
**the gain is not divided between the product and the rig.**

#### With and without the slow hosts

The light frames of the second runs, by the stolen time of the worse of their two hosts over the 60 s. This comes from each host's own tables.

| Stolen, % | Network: share of frames, % | Lost, % | Shown after 25 ms, % | Bytes: share | Lost | After 25 ms |
| --- | --- | --- | --- | --- | --- | --- |
| Up to 5 | 1 | 0.03 | 0.6 | 10 | 1.0 | 0.3 |
| 5 to 10 | 8 | 0.3 | 2.2 | 10 | 0.08 | 0.5 |
| 10 to 15 | 19 | 0.3 | 6.4 | 15 | 0.1 | 1.2 |
| 15 to 25 | 31 | 0.8 | 10.6 | 27 | 0.5 | 6.3 |
| Over 25 | 41 | 6.5 | 29 | 38 | 6.7 | 29 |
| **All up to 25** | 59 | 0.5 | 8.0 | 62 | 0.4 | 3.2 |

The first row of Bytes includes the services' host, which etcd kept busy. The hosts over 25% cause about nine tenths of the loss. **Without them the p99
still misses its target.** It is under 25 ms only where both hosts lose at most 5% in Network, and about 10% in Bytes.

### Where the time goes

The second runs. A stream takes its 75 s by definition, so the phases are those of a login, a frame and a resume, in ms. A frame's are beyond the one-way delay.

| Phase | Network: half | 90% | 99% | Last | Bytes: half | 90% | 99% | Last |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| Login, to the client's first datagram | 209 | 315 | 805 | 1,729 | 187 | 277 | 501 | 1,033 |
| To the keyframe's capture | 296 | 650 | 1,962 | 22,256 | 245 | 476 | 1,155 | 11,768 |
| To its last datagram | 13 | 53 | 139 | 223 | 24 | 89 | 174 | 213 |
| To shown | 32 | 46 | 111 | 254 | 31 | 40 | 100 | 212 |
| **Whole login** | **563** | **1,047** | **2,648** | **22,624** | **489** | **882** | **1,667** | **12,200** |
| Limit: a round trip and the keyframe on its link | 60 | 60 | 66 | 111 | 76 | 76 | 111 | 111 |
| Frame, to the gateway's queue | 4.7 | 17 | 55 | 269 | 1.2 | 14 | 70 | 225 |
| In the queue | 0.1 | 1.5 | 27 | 215 | 0.03 | 2.9 | 82 | 221 |
| First to last datagram | 0 | 0 | 0.3 | 205 | 0 | 0.2 | 16 | 218 |
| To shown | 5.0 | 17 | 61 | 248 | 2.4 | 11 | 63 | 225 |
| **Whole frame** (light in Network; all in Bytes) | **10.8** | **46** | **Never** | | **4.0** | **63** | **Never** | |
| Limit: the frame on its link. Network adds 2 for the hosts' round trip | 0.14 | 0.25 | 0.7 | 14 | 0.8 | 2.2 | 4.6 | 51 |
| Resume after a kill, to the move (896 and 176 sessions) | 709 | 897 | 3,112 | 4,812 | 638 | 920 | 1,416 | 1,578 |
| To the keyframe's capture | 50 | 83 | 1,467 | 6,768 | 50 | 1,750 | 2,450 | 2,468 |
| **Whole resume** | **812** | **1,064** | **4,348** | **10,800** | **807** | **2,718** | **3,224** | **3,454** |
| Limit: as for a login | 58 | 60 | 60 | 74 | 52 | 61 | 74 | 74 |

| Hosts' cores over the 60 s, % | Computing | Kernel, mostly sending | Disk | Stolen | Waiting | Packets a second, each way |
| --- | --- | --- | --- | --- | --- | --- |
| Network, first | 22 | 41 | 0.05 | 14 | 23 | 38,000 |
| Network, second | 12 | 26 | 0.04 | 19 | 42 | 30,000 |
| Bytes, first | 24 | 41 | 0.07 | 14 | 21 | 20,000 |
| Bytes, second | 16 | 24 | 0.09 | 23 | 38 | 10,000 |

Of the 555 busy cores in the second Network run, the gateways took about 100, the desktops 78 and the clients 76. Most of the other half is the
VMs' tunnel. So the typical frame spends nearly all of its 11 ms outside the gateway, in crossing that tunnel twice and waiting for a virtual core.

#### Why the last were last

- **Slower machines.** In Network, the three slowest logins were on one gateway whose host lost 72%. The three longest freezes were on one host of
  ends that lost 60%, and so was the slowest resume. In Bytes, the slowest logins and resumes were on hosts that lost 58% and 50%.
- **A slow host of the ends overloads itself.** That host lost 89% of its frames, and its device dropped 193,000 packets. No move can help its sessions.
- **Gateways are left and not returned to.** 51 of 120 gateways lost over 20 sessions as `gateway_degraded`, at 40 to 220 moves a second throughout. Each
  move costs a keyframe and a new standby, and standbys are 6 of the 9.5 dials.
- **The pacing rate falls under stolen time.** It was under 90% in 34% of the gateway-seconds of the second Bytes run, against 1% in the first, and
  `gateway_rate` failed 56,617 times against 222. The rule for CPU shortage is new between them and is the suspect, but stolen time rose too.
- **The services.** With 480 gateways, three etcd members took 2.2 cores, and the gateways logged 7,800 failed renewals of their leases. Their host
  had the longest freezes in Bytes. In Network it was 77% idle, and yet 80 gateways logged that the archive had not answered in 30 s. Neither was traced.

In the first Network run the failure was of the whole fleet. 48 gateways were left within 10 s, the moved sessions gave every host 120 peers, and frames were then
late everywhere. 500 sessions a second moved as `client_report` among equally late gateways, with 17,000 dials a second, until the end. The second run had
760 such moves in all, against 36,500.

### What stands in the way

1. Hosts that lose a fifth of their time. A lone gateway fails there too, and the only quiet cluster came close at a tenth of the size. So these runs do not
   show whether the product passes at full size on dedicated hosts.
2. `check` cannot judge a gray failure that is made of stolen time. It needs a rule that requires such moves as well as permitting them.
3. A session on a slow gateway should change gateways without a keyframe, and return afterwards.
4. Even on the quiet cluster, `fair_share` failed on the storm's gateway, by up to 21%, and one `late` frame was 50 ms from its deadline. The simulator shows neither.
5. The count of datagrams [is wrong while a device drops](host-network.md#the-queue-discipline), which probably explains `ledger_sent` and much of `flow_burst`.

## The third runs

They answer questions 4 and 5, on VMs of 6 cores.

### What stolen time is

A thread on each core slept and then worked, on 25 otherwise idle VMs. The rows are of one slow VM, for 3 s each.

| Sleep; work, µs | Stolen, % | Mean lateness, µs | Time in stalls of over 5 ms, % |
| --- | --- | --- | --- |
| 1,000; 20 | 13 | 270 | 0.4 |
| 200; 100 | 30 | 258 | 0.5 |
| 2,000; 1,000 | 6 | 242 | 0 |
| 10; 5,000 | 2 | 162 | 0.1 |

So our own wake-ups cause most of it: each costs 100 to 200 µs on a busy machine. A few VMs also lose 20 to 55% while they spin, and those have real stalls.
The size and number of the VMs were not varied. The guest kernel's halt polling was off. With `guest_halt_poll_ns` at 2 ms, in consecutive runs of one build on one cluster:

| A tenth of Network | Off | On |
| --- | --- | --- |
| Stolen, % | 23 | 14 |
| Session-seconds with a late rig | 5,440 | 803 |
| Smooth seconds, % | 90.2 | 96.7 |
| Light p50, ms | 10.9 | 13.4 |

0.2 ms of polling gained nothing in the probe. All later runs use 2 ms, and **that is the rig's gain.**

**The Network layout cannot meet 25 ms on these VMs.** With half of the sessions, 15,000 packets a second for each host and every second smooth, the p99 was
48 ms. Of that, 1.3 ms was in the gateway's queue, and 23 and 30 ms in the two crossings of the tunnel.

### Judging short stalls

Stolen time is therefore no measure of stalls, and `check` does not use it. It finds pieces of 5 ms or more in the gateway's own records: an overdue uplink sample
with a silent wire, or no frame from two hosts although some were due. Over 300 ms of them in 2 s permits a move, and 600 ms requires one.

Moves with no cause fell from 540 and 587 in two runs of a tenth to 1, on another cluster. The rule also found a miss of the product. One gateway got no frame for 24 to 54% of
each second, in pieces that its tunnel held, while its process stalled for under 10%. The desktops record only stalls of 100 ms, so its sessions left after 9 s.

### A tenth of Bytes passes

It passed on 25 VMs and, with three gateways on each, on 17. adb78fd2 is the first commit on which a pass was seen; the earlier pass was of a build shortly before it. Both had the CPU limiter
without its rule for stolen time. The p99 was 17 ms, 99.87% of the seconds were smooth, the share error was 3% and the worst resume 1.3 s. The hosts lost 4% on average, and the worst 22%.

### Where the time goes

Commit ec6b4c20, on 241 VMs. Times are in ms, and a frame's are beyond the one-way delay.

| Phase | Network: half | 90% | 99% | Last | Bytes: half | 90% | 99% | Last |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| Login, to the client's first datagram | 211 | 280 | 454 | 1,538 | 184 | 219 | 433 | 1,137 |
| To the keyframe's capture | 316 | 754 | 1,246 | 9,744 | 238 | 283 | 1,700 | 9,096 |
| To its last datagram | 16 | 52 | 114 | 200 | 21 | 44 | 79 | 209 |
| To shown | 32 | 46 | 94 | 203 | 31 | 39 | 99 | 218 |
| **Whole login** | **602** | **1,102** | **1,667** | **10,184** | **476** | **600** | **2,182** | **9,424** |
| Limit: a round trip and the keyframe on its link | 60 | 60 | 66 | 111 | 76 | 76 | 111 | 111 |
| Frame, to the gateway's queue | 5.3 | 18 | 41 | 386 | 0.7 | 1.8 | 20 | 225 |
| In the queue | 0.08 | 1.3 | 13 | 209 | 0.01 | 0.07 | 8.3 | 220 |
| First to last datagram | 0 | 0 | 0.7 | 208 | 0 | 0.04 | 9.3 | 200 |
| To shown | 4.3 | 16 | 41 | 309 | 1.9 | 4.1 | 26 | 234 |
| **Whole frame** (light in Network; all in Bytes) | **12** | **31** | **169** | **Never** | **2.7** | **7.0** | **106** | **Never** |
| Limit: the frame on its link. Network adds 3 for the hosts' round trip | 0.14 | 0.26 | 0.7 | 18 | 0.9 | 2.2 | 4.6 | 51 |
| Resume after a kill, to the move (750 and 179 sessions) | 705 | 1,091 | 1,613 | 5,316 | 621 | 703 | 1,456 | 1,531 |
| To the keyframe's capture | 50 | 67 | 100 | 467 | 33 | 50 | 1,117 | 1,234 |
| **Whole resume** | **815** | **1,216** | **1,739** | **5,468** | **714** | **817** | **2,418** | **2,644** |
| Limit: as for a login | 60 | 60 | 60 | 74 | 57 | 74 | 74 | 74 |

| Hosts' cores over the 60 s, % | Computing | Kernel, mostly sending | Disk | Stolen | Waiting | Packets a second, each way |
| --- | --- | --- | --- | --- | --- | --- |
| Network | 10 | 20 | 0.04 | 12 | 57 | 30,000 |
| Bytes | 11 | 14 | 0.07 | 6.6 | 68 | 5,000 |
| Bytes on the 161 hosts that had lost least | 18 | 20 | 0.07 | 7.1 | 55 | 7,000 |

| Figure, over all frames | Network | Bytes | Bytes on 161 hosts |
| --- | --- | --- | --- |
| Hosts that lost over 25% | 13 | 6 | 3 |
| Frame delay p50; p99, ms | 12; 169 | 2.7; 106 | 2.8; 165 |
| Smooth seconds, %; without a late rig | 96.6; 99.2 | 98.1; 99.9 | 97.9; 99.9 |
| Longest freeze, s | 10 | 9.5 | 17 |
| Moves with no fault or degradation, % | 3.0 | 1.5 | 2.2 |
| Dials for each session | 7.8 | 5.8 | 6.1 |
| Gateway's CPU time for a session-second, ms | 2.8 | 5.0 | 5.2 |
| Frames lost, % (3.0 and 2.8 in the second runs) | 0.9 | 0.7 | 0.9 |
| Validity scopes over 5% | 10 of 247 | 89 of 567 | 94 of 555 |
| Gateways with a stall of over 300 ms or a gray failure | 54 | 40 | 35 |
| Moves as `degraded` | 10,260 | 2,099 | 2,066 |
| Violations of `resume_time` | 3,434 | 8 | 3 |
| `send_deadline`; `queue_time` | 140; 0 | 17; 1 | 12; 82 |
| `true_reason`; `failover_cause` | 184; 43 | 3; 1 | 9; 0 |
| `pacing_rate`; `fair_share` | 13; not exercised | 0; 0 | 0; 826 |
| From the end: stopping; reading the ledger; transfer; check; gathering, s | 20; 8; 4; 8; 3 | 18; 7; 4; 9; 2 | 34 in all |

The product, the rig's settings and the hosts all differ from the second runs, so the gain is not divided between them. In Network, the storm's gateway had a
gray failure and lost its sessions before the storm.

#### Why the last were last

- **A few hosts collapse for a while.** Every one of the three slowest logins, resumes and freezes in Bytes had its ends on a host that was losing 48 to 72%. No move helps them.
  **Wrong guess:** that those hosts could be left out. Of the 161 that had lost up to about 5%, three lost 31 to 53% two minutes later.
- **In Network, 54 of 120 gateways had a gray failure or a long stall,** probably because their tunnels held packets, as at a tenth of the size. A third of the sessions move, each with a keyframe and a new standby.
- **etcd stayed overloaded for 30 s** on its own host, which PostgreSQL shared: 4,100 failed renewals with 480 gateways, and none with 120. See [the directory](directory.md#an-overload-that-sustains-itself).

### 1,000 gateways and 10,000 sessions

On 25 VMs, with 42 gateways on each, the logins saturated the hosts and the fleet did not recover: 29 sessions never had a picture, at 18.8 dials each. With the same load for each
host in a fleet of 84, a gateway spent 11 ms a second outside its worker. In the fleet of 1,000 it spent 39 to 57, mostly on handshakes and peers' calls, but it was never at rest. So the cost at rest is not known.

300 idle gateways on 3 cores also collapsed, with 25,000 threads for the policy log's calls. While leases are stale, about 16 gateways a second each call every peer.

### What stands in the way

1. One to five hosts in a hundred lose over a quarter of their time in any minute, and the ends on them make the run invalid. A pass needs dedicated hosts.
2. The gateway does not notice cuts of 5 to 100 ms, even where they fill 30% of a window.
3. Datagrams left up to 76 ms after the deadline, in the first cases listed. The gateway probably underestimates the age of frames that waited on the way to it. It was not traced.
4. Stalls of 5 to 20 ms cost a saturated gateway 5% of its rate, because it may repay only 4%. Light flows lose nothing, so the storm's flows got 11 to 15% under their shares. `check` takes only
   stalls of 20 ms out of a window.
5. With delay jitter, a link's estimate stays at 25 to 50 Mbps of 100 to 300. One hold of 200 ms left a storm session at 4.5 Mbps, where its keyframes of 150 KB never fit, for 23 s.
   The simulator shows both with `jitter_ms = 60`, `hold_ms = 150` and `hold_interval_ms = 900`. A test of a frozen flow's link has been added since, and a storm session still froze for 10 s.
6. Sessions return to a recovered gateway only by count. Promise 5 permits that from gateways over 1.1 times the mean, and one empty gateway among 12 or more leaves none that high.

## The fourth runs

Commit 6d30e454, on one cluster of 241 VMs, with Bytes and Network alternating. The services' host has 8 cores. Since the third runs, the product has gained
the back-off from etcd, the changes for [slow hosts](slow-hosts.md) and rerouting by default. **The hosts were also much quieter,** above all in Bytes, so
most of its gain may be theirs. No older build ran on this cluster.

A host is slow if it lost over 25% of any 5 s. The figures without slow hosts leave out the sessions that ran on one or had a gateway on one, and are rounded up to 1 ms, or to 5 ms from 60.

| Over all frames | Network 1 | 2 | 3 | Without rerouting | Bytes 1 | 2 | 3 |
| --- | --- | --- | --- | --- | --- | --- | --- |
| Valid | No | Yes | No | Yes | No | Yes | Yes |
| Mean stolen time, %; slow hosts | 9.5; 6 | 9.4; 2 | 9.3; 1 | 9.3; 7 | 2.4; 9 | 1.4; 2 | 1.3; 1 |
| p99 of all but the storm, ms; without slow hosts | 45; 44 | 50; 41 | 44; 44 | 44; 40 | 19; 11 | 10; 10 | 10; 10 |
| Worst light group's (Bytes: any but the storm); without slow hosts | 69; 70 | 64; 65 | 72; 75 | 63; 58 | 22; 12 | 11; 11 | 11; 11 |
| Smooth seconds, %; without a late rig | 99.41; 99.61 | 99.08; 99.76 | 99.40; 99.73 | 99.40; 99.72 | 99.55; 99.98 | 99.98; 99.99 | 99.98; 99.99 |
| Longest freeze, s; without slow hosts | 4.4; 4.4 | 4.6; 4.6 | 8.6; 8.6 | 3.9; 1.3 | 3.8; 1.2 | 1.0; 1.0 | 1.1; 1.1 |
| Resume after a kill: median; worst, s | 0.24; 1.3 | 0.21; 2.0 | 0.21; 1.3 | 0.77; 1.3 | 0.13; 1.2 | 0.13; 1.0 | 0.13; 1.1 |
| Moves as `load` or with no cause, outside the storm, % | 8.8 | 7.7 | 9.2 | 0.4 | 1.1 | 0.07 | 0.18 |
| Dials for each session | 4.5 | 4.6 | 4.4 | 4.6 | 4.3 | 4.1 | 4.1 |
| Gateway's CPU time for a session-second, ms | 2.85 | 2.85 | 2.87 | 2.78 | 4.88 | 4.73 | 4.66 |
| Time to the verdict, s | 19 | 19 | 18 | 19 | 23 | 20 | 21 |
| Violations: `failover_cause` | 1,182 | 899 | 1,004 | 34 | 3 | 3 | 22 |
| `resume_time`; `resume_keyframe` | 50; 59 | 0; 12 | 1; 6 | 1; 1 | 0 | 0 | 0; 3 |
| `fair_share`; `gateway_rate` | 2,702; 16 | 1,818; 0 | 3,221; 22 | 2,067; 1 | 12; 0 | 37; 0 | 0 |
| `true_reason`; `picture_age` | 856; 1 | 1,614; 14 | 3,500; 236 | 1,000; 4 | 0 | 0 | 0 |
| `send_deadline`; `show_deadline`; `keyframe_size` | 0 | 0 | 0; 4; 1 | 0; 1; 0 | 0 | 0 | 0 |

Slow hosts made Bytes 1 invalid. Network 1 and 3 were invalid for 47 and 396 bursts that may be due to tunnelled or refused datagrams. No renewal in etcd failed.

**A third of Bytes,** 10,000 sessions on 81 VMs, ran twice at once. One run passed, with a p99 of 12 ms in the worst group but the storm, 99.98% smooth seconds and a longest freeze of 1.2 s.
The other had the same figures, and failed 5 windows of `fair_share` and 2 cases of `failover_cause`.

### The lone gateway

`fleet_network_lone.toml` ran 16 times and `fleet_bytes_lone.toml` 32 times, beside those two runs. All passed.

| CPU time for a session-second, ms | Lone: median; range | In the fleet | Ratio; target 1.25 |
| --- | --- | --- | --- |
| Network | 2.03; 1.9 to 3.1 | 2.85 to 2.87 | 1.41 |
| Bytes | 3.59; 3.1 to 5.6 | 4.66 to 4.88 | 1.30 to 1.36 |

A fleet's gateway also holds a standby for each session, and has peers and faults. Its hosts lost more time than the lone ones' 2% and 0.2%. The difference was not divided among those.

### Where the time goes

The second run of each, in ms. A frame's times are beyond the one-way delay. A resume ends at a keyframe, and rerouted frames come before that.

| Phase | Network: half | 90% | 99% | Last | Bytes: half | 90% | 99% | Last |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| Login, to the client's first datagram | 196 | 228 | 425 | 1,094 | 184 | 218 | 399 | 998 |
| To the keyframe's capture | 271 | 350 | 650 | 5,380 | 237 | 253 | 298 | 731 |
| To its last datagram | 9 | 24 | 57 | 193 | 21 | 43 | 47 | 129 |
| To shown | 31 | 39 | 65 | 179 | 31 | 36 | 97 | 167 |
| **Whole login** | **515** | **642** | **968** | **6,116** | **475** | **587** | **706** | **1,843** |
| Limit: a round trip and the keyframe on its link | 60 | 60 | 70 | 111 | 76 | 76 | 111 | 111 |
| Frame, to the gateway's queue | 2.9 | 15 | 29 | 220 | 0.65 | 1.2 | 4.3 | 191 |
| In the queue | 0.04 | 0.7 | 5.8 | 201 | 0.01 | 0.05 | 0.55 | 208 |
| First to last datagram | 0 | 0 | 0.09 | 207 | 0 | 0.04 | 0.8 | 190 |
| To shown | 2.8 | 11 | 25 | 221 | 1.7 | 3.2 | 5.6 | 161 |
| **Whole frame** (light in Network; all in Bytes) | **7.1** | **23** | **50** | **Never** | **2.4** | **4.3** | **9.5** | **Never** |
| Limit: the frame on its link. Network adds 2 for the hosts' round trip | 0.14 | 0.26 | 0.7 | 12 | 1.0 | 2.2 | 4.7 | 51 |
| Resume after a kill, to the move (732 and 165 sessions) | 13 | 707 | 1,029 | 1,426 | 8 | 15 | 17 | 981 |
| **Whole resume** | **214** | **805** | **1,837** | **1,995** | **129** | **196** | **223** | **1,047** |
| Limit: as for a login | 50 | 60 | 60 | 70 | 50 | 60 | 66 | 69 |

| Hosts' cores over the 60 s, % | Computing | Kernel, mostly sending | Disk | Stolen | Waiting | Packets a second, each way |
| --- | --- | --- | --- | --- | --- | --- |
| Network | 11 | 22 | 0 | 9.4 | 58 | 30,000 |
| Bytes | 12 | 11 | 0 | 1.4 | 75 | 1,600 |

| From the scenario's end, s | Sessions close | Gateways stop | Rig stops; hosts connect | Transfer and ledger | Check and logs |
| --- | --- | --- | --- | --- | --- |
| Network | 2.1 | 6.7 | 1.1 | 3.2 | 5.7 |
| Bytes | 2.1 | 5.4 | 1.5 | 3.2 | 7.9 |

The runner now compares the clocks while the gateways stop, reads the ledger during the transfer, and gathers the logs during the check. Those steps took an estimated 12 s of
the third runs' 40. Nearly every gateway still uses up its 3 s for the archive.

### Why the last were last

- **Bytes 1:** the three longest freezes were on one host that lost 49%, with both their endpoints and their gateway. No session without a slow host froze for over 1.2 s.
  The third runs' freezes of 10 s were the same, at 70%. In the other two runs, the last was a killed gateway's session.
- **Network:** the longest freezes had no slow host. Their endpoints' hosts lost 11 to 12%, like all others, and the records show no cause. They were not traced.

### What stands in the way

| Clause | At fault | Evidence |
| --- | --- | --- |
| `failover_cause`, `resume_keyframe` | Rerouting, or the checker | The gateways' logs lack those moves, so they are reroutes, and without rerouting 34 of about 1,000 violations remain. An endpoint probably sees a silence on its own path, and `check` sees only those of a whole gateway. It counts such a reroute and its return as two moves. The median gap is 15 ms. |
| `fair_share`, `gateway_rate` | Probably the rig | Only the storm's gateway is saturated. In a tenth of Network it read nothing for 11 to 16% of the time, and may repay only 4%. |
| Network's p99 | The rig | The gateway's queue has 5.8 ms of the 50. Lone gateways, whose hosts have two peers and not 22, have a median p99 of 16 ms. |
| `true_reason`, `show_deadline` | The product, in part | For `late`, see [slow hosts](slow-hosts.md#false-late-reasons). The first cases of two runs were `gateway_failed` and `keyframe_too_large`, which were not traced. |
| `picture_age` | Not known | 230 sessions of Network 3 froze for over 2 s, without a slow host. |
| Validity | The rig | One host that loses half of its time for a few seconds makes Bytes invalid. |

## Bytes without rerouting

**A non-default variant,** for question 8: `fleet_bytes.toml` with `reroutes_on_silence = false` in all five groups. It ran three times on a new cluster of 241 VMs, with the fourth runs'
layout and host settings. The programs were rebuilt from the sources of 6d30e454, without link-time optimization, and were not compared with the fourth runs' binaries.

| Over all frames | Run 1 | 2 | 3 |
| --- | --- | --- | --- |
| Valid; exit code | No; 3 | No; 3 | No; 3 |
| Mean stolen time, %; the worst host's; slow hosts | 2.1; 42; 5 | 1.8; 45; 6 | 2.4; 45; 7 |
| p99 of the worst group but the storm, ms | 22 | 14 | 63 |
| Smooth seconds, %; without a late rig | 99.43; 99.98 | 99.63; 99.99 | 98.85; 99.96 |
| Longest freeze, s | 3.5 | 2.9 | 4.8 |
| Resume after a kill: median; worst, s | 0.71; 1.7 | 0.74; 1.4 | 0.71; 1.1 |
| Moves as `load` or with no cause, outside the storm, %; moves as `degraded` | 0.07; 380 | 0.02; 210 | 0.11; 428 |
| Dials for each session | 4.3 | 4.2 | 4.5 |
| Violations | 0 | 0 | 0 |
| Inconclusive cases: `failover_cause` | 13 | 0 | 27 |
| `resume_time`; `resume_keyframe` | 90; 40 | 82; 41 | 265; 83 |
| `true_reason`; `picture_age` | 869; 20 | 447; 25 | 1,557; 222 |
| Others | `flow_burst` 141 | `show_deadline` 2 | `keyframe_size` 1 |

**No run passed, and the question remains open.** Host 140 lost 42 to 45% of every run, and the endpoints of its gateway 140 were late for 20 to 31% of their session-seconds, where 5% is the limit.
Other gateways exceeded that limit too. Run 1 was also invalid for 141 bursts that may be due to tunnelled or refused datagrams. No host was replaced.

`check` counted no violation, against 3, 3 and 22 of `failover_cause` with rerouting. That suggests that reroutes caused those, but the inconclusive cases are failed cases that `check` could not
attribute to the product. The median resume after a kill rose from 0.13 s to 0.7 s. No run with rerouting ran on this cluster, so the worse p99 and freezes cannot be divided between the hosts and the variant.
