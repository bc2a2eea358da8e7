# 30,000 sessions, a third time

These runs answer questions 4 and 5 of [the earlier ones](full-size-runs.md). Every figure is one run, on shared EPYC VMs of 6 cores.

## What stolen time is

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

## Judging short stalls

Stolen time is therefore no measure of stalls, and `check` does not use it. It finds pieces of 5 ms or more in the gateway's own records: an overdue uplink sample
with a silent wire, or no frame from two hosts although some were due. Over 300 ms of them in 2 s permits a move, and 600 ms requires one.

Moves with no cause fell from 540 and 587 in two runs of a tenth to 1, on another cluster. The rule also found a miss of the product. One gateway got no frame for 24 to 54% of
each second, in pieces that its tunnel held, while its process stalled for under 10%. The desktops record only stalls of 100 ms, so its sessions left after 9 s.

## A tenth of Bytes passes

It passed on 25 VMs and, with three gateways on each, on 17. adb78fd2 is the first commit on which a pass was seen; the earlier pass was of a build shortly before it. Both had the CPU limiter
without its rule for stolen time. The p99 was 17 ms, 99.87% of the seconds were smooth, the share error was 3% and the worst resume 1.3 s. The hosts lost 4% on average, and the worst 22%.

## Where the time goes

Commit ec6b4c20, on 241 VMs. [The manual](../docs/benchmarks.md#fleet) has the figures beside their targets. Times are in ms, and a frame's are beyond the one-way delay.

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

| Result | Network | Bytes | Bytes on 161 hosts |
| --- | --- | --- | --- |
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

### Why the last were last

- **A few hosts collapse for a while.** Every one of the three slowest logins, resumes and freezes in Bytes had its ends on a host that was losing 48 to 72%. No move helps them.
  **Wrong guess:** that those hosts could be left out. Of the 161 that had lost up to about 5%, three lost 31 to 53% two minutes later.
- **In Network, 54 of 120 gateways had a gray failure or a long stall,** probably because their tunnels held packets, as at a tenth of the size. A third of the sessions move, each with a keyframe and a new standby.
- **etcd stayed overloaded for 30 s** on its own host, which PostgreSQL shared: 4,100 failed renewals with 480 gateways, and none with 120. See [the directory](directory.md#an-overload-that-sustains-itself).

## 1,000 gateways and 10,000 sessions

On 25 VMs, with 42 gateways on each, the logins saturated the hosts and the fleet did not recover: 29 sessions never had a picture, at 18.8 dials each. With the same load for each
host in a fleet of 84, a gateway spent 11 ms a second outside its worker. In the fleet of 1,000 it spent 39 to 57, mostly on handshakes and peers' calls, but it was never at rest. So the cost at rest is not known.

300 idle gateways on 3 cores also collapsed, with 25,000 threads for the policy log's calls. While leases are stale, about 16 gateways a second each call every peer.

## What stands in the way

1. One to five hosts in a hundred lose over a quarter of their time in any minute, and the ends on them make the run invalid. A pass needs dedicated hosts.
2. The gateway does not notice cuts of 5 to 100 ms, even where they fill 30% of a window.
3. Datagrams left up to 76 ms after the deadline, in the first cases listed. The gateway probably underestimates the age of frames that waited on the way to it. It was not traced.
4. Stalls of 5 to 20 ms cost a saturated gateway 5% of its rate, because it may repay only 4%. Light flows lose nothing, so the storm's flows got 11 to 15% under their shares. `check` takes only
   stalls of 20 ms out of a window.
5. With delay jitter, a link's estimate stays at 25 to 50 Mbps of 100 to 300. One hold of 200 ms left a storm session at 4.5 Mbps, where its keyframes of 150 KB never fit, for 23 s.
   The simulator shows both with `jitter_ms = 60`, `hold_ms = 150` and `hold_interval_ms = 900`. A test of a frozen flow's link has been added since, and a storm session still froze for 10 s.
6. Sessions return to a recovered gateway only by count. Promise 5 permits that from gateways over 1.1 times the mean, and one empty gateway among 12 or more leaves none that high.
