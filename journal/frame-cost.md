# The cost of a light frame

## Problem

A light frame took the gateway 21 µs at 779f3ced, half of it in our own code. The aim was 4 to 6 µs for that half, and half of
the total once small frames also leave TCP. **The first aim is missed.** The counts fell by a fifth, and the time by less.

## Result

779f3ced against the same commit with only this entry's gateway and encoder changes, so that both have one rig. Three
alternating rounds on a 32-core EPYC VM, and `vuora check` passed on all 18 runs. Cores are over 5 s of the steady state, under
`perf` at 2,500 Hz. The two loads of `idle.csv` ran at once, on 8 and 24 cores.

| Load | Cores at 779f3ced | Now | Ratio of the medians | Target | Light p99, ms |
| --- | --- | --- | --- | --- | --- |
| 250 light sessions | 0.565, 0.583, 0.514 | 0.473, 0.481, 0.464 | **0.84** | 0.5 | 1.7 to 2.7 |
| 1,500 light sessions | 2.59, 2.63, 2.48 | 2.26, 2.24, 2.20 | **0.87** | 0.5 | 2.3 to 3.5 |
| `full_gateway.toml` | 4.36, 4.52, 4.31 | 4.37, 4.23, 3.98 | **0.97**, within the noise | 0.75 | 2.44-2.55 to 2.52-2.55 |

One run of each at 6c1ea7d6, with all other changes and its own relay, took 0.502, 2.52 and 4.35 cores. I did not find out
whether the second figure is noise.

Where the time goes, in µs of the gateway's CPU time for each frame, from the profiles' shares. The limit is a bare relay over
TCP, measured on a Xeon whose frame took 21 µs.

| Load | Kernel | Our code, the cipher and libc | All | Limit |
| --- | --- | --- | --- | --- |
| 250 light sessions | 23.3 to 20.1 | 14.4 to 11.4 | 37.7 to 31.5 | 9 |
| 1,500 light sessions | 17.0 to 15.2 | 11.8 to 9.7 | 28.8 to 24.9 | 9 |

In `full_gateway.toml`, the kernel has 57% of the samples, our code 25% (27% before), the cipher 12.5% and libc 5%. Its
call-center frames, in ms beyond the one-way delay, in one run. No phase changed, and the slowest frames are the largest.

| Phase | Typical | p99 | p99.9 |
| --- | --- | --- | --- |
| Capture to the gateway's queue, with the wait for the tick | 0.54 | 1.08 | 1.90 |
| In the queue | 0.02 | 0.28 | 0.65 |
| First to last datagram | 0 | 0 | 3.08 |
| Last datagram to shown: the link, the relay and the client | 0.70 | 1.70 | 4.18 |
| **All** | **1.28** | **2.52** | **8.24** |
| All, at 779f3ced | 1.29 | 2.55 | 8.16 |
| **Limit:** the frame's wire bytes on its 100 Mbps link | 0.08 | 0.84 | 6.37 |

## After datagram ingest

779f3ced against acbcf550, each with its own rig, in three alternating runs on a 32-core EPYC VM without AVX-512.

| Load | Cores at 779f3ced | At acbcf550 | Ratio of the medians | Target |
| --- | --- | --- | --- | --- |
| 250 light sessions | 0.528, 0.510, 0.516 | 0.426, 0.408, 0.370 | **0.79** | 0.5 |
| 1,500 light sessions | 2.75, 2.60, 2.58 | 1.86, 1.82, 1.74 | **0.70** | 0.5 |
| `full_gateway.toml` | 4.63, 4.44, 4.37 | 4.66, 4.29, 4.11 | **0.97** | 0.75 |

A later set, of 0be91a66 on another such VM, gave [0.68, 0.67 and 0.96](../docs/benchmarks.md#cpu-cost). No change between them was aimed at light sessions.

Where the time goes, in % of the gateway's samples, from one call-graph profile each on a busy Xeon VM. A light frame took about 15 µs there,
and 20 on the EPYC. The limit is a bare relay on UDP sockets, which took 5.7 on such a Xeon.

| Part | 1,000 light sessions | 0.3 of `full_gateway.toml` |
| --- | --- | --- |
| Kernel: sending to clients, with the receiver's stack on loopback | 23 | 19 |
| Kernel: sending to desktops | 3 | 3 |
| Kernel: reading datagrams; streams | 10; 0 | 4; 10 |
| Kernel: sleeping and `epoll` | 2 | 8 |
| AES-GCM; copying stream records | 5; 0 | 8; 5 |
| Waiting for a session's state, in the prefetches | 7 | 3 |
| Ingest: acknowledgments, decoding and admission | 11 | 6 |
| Feedback; the rate controller's part of it | 8; 4 | 6; 3 |
| Visits: starting frames, timers, updates, health and ranking | 13 | 9 |
| Planning and recording bursts | 7 | 6 |
| The shared pacer and the shares | 2 | 2 |
| The rest | 9 | 11 |

On the EPYC the kernel has 47% of the light load and 52% of the full one, and the cipher 6 and 12%. **So the targets need half of our own
code to go, and no function of it has over 1.2% beside the prefetches.** Locks and shares are 2%. I tried what acts on all of it at once. These are
cores on the EPYC, from one or two runs each, whose noise is about 5%.

| Variant | 250 light | 1,500 light | Full; its light p99, ms |
| --- | --- | --- | --- |
| Unchanged | 0.365, 0.408 | 1.73, 1.76 | 3.79 to 4.18; 2.7 to 3.0 |
| Profile-guided optimization, trained in the simulator | 0.361 | 1.61 | |
| The heap collapsed into huge pages after the logins | 0.382 | 1.63 | Collapsed |
| Both, and no 1 ms tick while a pacer holds a frame | 0.350 | 1.62 | |
| Only the last | 0.369 | 1.68 | |
| That, with a tick of 3 ms, at a p99 of 3.7 and 4.6 ms | 0.378 | 1.64 | |
| Wake intervals of 600 µs, and 2 ms for heavy streams | | | 3.59; 3.3 |
| Four workers | | | 3.41; 3.7, with the CPU limit active |

None is kept. Profiles gained 4% in four paired runs on the Xeon, and triple the build time. Collapsing pages stalled the workers until
the CPU limit began. The last two rows pay with the first-ranked figure. **Wrong guess:** that waking was the cost of 250 sessions. A third fewer
wake-ups gained nothing. What remains is the count of messages, about 180 datagrams for each 60 frames, and the kernel's price for each.
One saturated core of the Xeon carried 0.4 to 0.6 of the full mix, which is twice the efficiency of threads that wake for each light frame.

5,000 call-center sessions beside the storm took 9.6 cores in one run, and showed 32 fps. The rig was late, so it was invalid.

## Fewer datagrams, and less memory

98e82c0a against 6fcee3d3's changes, in three alternating runs on a 32-core EPYC VM. **The CPU targets are still missed.** The
light sessions have no cursor, so their gain is that of [linking the lab as the product is linked](link-time-optimization.md).

| Load | Cores at 98e82c0a | Now | Ratio of the medians | MB at 98e82c0a | Now | Light p99, ms |
| --- | --- | --- | --- | --- | --- | --- |
| 1,500 light sessions | 1.66, 1.79, 1.82 | 1.58, 1.68, 1.72 | 0.94 | 315, 321, 355 | **182, 182, 183** | 3.3 for both |
| `full_gateway.toml` | 4.01, 4.15, 4.10 | 4.00, 3.89, 3.87 | 0.95 | 441, 408, 440 | **342, 338, 341** | 2.5 for both |

The last of the new full runs broke `fair_share` in 8 windows, by up to 14.8%. The other five had errors of 7.5 to 9.8%. I did not trace it.

**Memory.** A light session's live state is about 45 KB. The rest was each worker's buffer pool, which kept up to 64 MB of the logins' keyframes
for good. A worker now frees the buffers that it has not used for 3 to 6 s, one keyframe every 10 ms, and keeps 2 MB. It discards their pages itself,
because the allocator would keep them, and `malloc_trim` holds its locks for all of the heap. The peak during the logins is unchanged.

**Packets.** Each second, for one session on a real gateway. The first column is `packet_count.py`'s, with a standby. The second is from
temporary counters, for 250 of `full_gateway.toml`'s agents, and counts a segmented send as one.

| Kind | `idle.csv` | `call_center.csv`, a 60 Hz cursor and 10 Hz input | Why it stays |
| --- | --- | --- | --- |
| Frames: read; sent | 70; 67 | 82; 61 | |
| Cursors, read | 0 | 60 | A cursor may not wait for a frame. |
| Cursors, echoes and input acknowledgments, sent | 4.9 | 67, now 64 | The same. Only those of the same tick share a frame's datagram. |
| Input and its acknowledgments, on the desktop's side | 0 | 10 each way | |
| Reports | 17 | 22 | They replicate the ledger's counts within promise 4's 100 ms, and reveal a NAT rebinding. |
| Updates to the desktop, with ingest's acknowledgments | 7.6 | 8 | They are the echoes that detect a dead gateway. |
| Padding; TCP keepalives | 3.7; 3.8 | 1 to 4; not counted | See [Wire bytes](#wire-bytes). |

So frames are 137 of an idle session's 174 packets. Removing all others would save a fifth of the packets, where the target needs a quarter of
the time to go. One report for five frames in place of four would save about 3% of the time, by the profile, and leave a client at a round trip of 20 ms
almost no margin in the replication window. Shared datagrams pay only [in a shortage](cpu-shortage.md#shared-datagrams-a-livelock-and-the-quota), where cursors wait anyway.

**Heavy flows.** In a profile of 0.3 of the full mix on a Xeon, the bytes take 30%: AES-GCM 10, the kernel's two copies and its zeroed pages 10, our copy
of each record 7, and more in cache misses. TCP's acknowledgments take 4. Reading a record straight into its buffer would move those misses to the kernel's
copy, so I did not build it. The larger part is waking: eight threads take 4.0 cores for 9.6 Gbps at half utilization, while two saturated cores
carried 7.8 Gbps in their best second. [Fewer threads](#after-datagram-ingest) pay with the light p99, which ranks first. The TLS proxy has the same
copies and cipher, and no reports, pacing or ledger, which is why twice its payload for each core is out of reach on loopback.

**AF_XDP is not built.** In a bare relay on veth it lowered a light frame from 5.7 to 3.5 µs, and raised a heavy one from 29 to 36. A light frame takes
the gateway about 12 µs on such a Xeon, so the ratio to 779f3ced would go from about 0.64 to 0.52 at best, and the full gateway's would not fall. It needs
`CAP_BPF`, `CAP_NET_RAW` and its own neighbour lookup, and bypasses the host's firewall.

## Counting

`benchmarks/frame_cost.py` runs 100 sessions of `idle.csv` for one second in the simulator, under callgrind. It assigns each
instruction to the core that the lab called. Valgrind has no AVX-512, so one pass of AES-GCM counts about 2,400. The gateway
and the desktop make one pass, and the client two. The simulator also runs a cycle for each event, where a busy worker runs
one for 4 to 20 frames: that is 1,200 of the gateway's count.

| After each change, in order | Gateway | Desktop | Client |
| --- | --- | --- | --- |
| 779f3ced | 23,280 | 8,800 | 14,060 |
| A visit without a backlog makes no forecast, turn size or plan | 21,400 | 8,800 | 14,060 |
| One prefetch in each cycle, by kind of event; an unrolled ledger copy | 20,170 | 8,730 | 13,690 |
| Fragment sets without vectors; a stored jitter; no analysis of a lone datagram | 19,210 | 8,720 | 13,450 |
| `vuora/3` | 18,880 | 8,810 | 13,490 |
| An encoder that writes through a pointer | 18,380 | 7,750 | 12,390 |
| ISA-L's CRC-32; only a record's used words are saved; a flat set of sent frames | 18,400 | 5,490 | 11,350 |

The gateway's changes left the tables of five simulated scenarios the same, bit for bit. `call_center.csv` went from 24,880, 10,050 and 17,250 to 19,980, 6,730 and
14,540. The ends were not timed.

**Modelled cache misses did not move:** 1,118 lines of code and 216 of data for each frame before, and 1,075 and 210 after.
I had expected time to follow instructions. The removed ones were mostly repeats, whose code and data were already cached.

What remains, for the gateway:

| Part | Instructions |
| --- | --- |
| Feedback, at 0.27 reports for each frame; 1,800 are the rate controller's | 3,700 |
| The three visits: starting the frame 800, scheduling 1,500, the checks of each visit 2,000 | 4,300 |
| Sealing | 2,700 |
| Decoding and admitting the frame | 1,700 |
| Planning and recording the burst; 170 are the ledger's 488 bytes | 1,500 |
| The shared pacer | 1,200 |
| Checkpoints, at 0.25 for each frame | 930 |
| Prefetching; loads and shares; health | 900; 520; 170 |

In a real gateway's profile, prefetching is 17% of our code's samples, and no other instruction has over 1%.

## The tick, and the threads

A thread with only light streams ran every millisecond, and each of its workers made three `epoll` calls and two cycles.
Now a worker without heavy streams makes two calls and one cycle, and a thread with over 6,000 events a second runs every 2 ms.
It returns to 1 ms while a pacer holds a frame, because a path's burst tolerates only that much lateness.

Three rounds on a 32-core EPYC VM, with both loads at once on separate cores. Each variant differs from the second in one thing.

| Variant | Cores, 250 sessions | Cores, 1,500 | Light p99 with 1,500, ms |
| --- | --- | --- | --- |
| 779f3ced | 0.564, 0.591, 0.572 | 2.71, 2.76, 2.51 | 2.3 to 2.5 |
| **All changes** | 0.516, 0.518, 0.469 | 2.46, 2.35, 2.18 | 3.5 |
| The old tick of 1 ms | 0.563, 0.553, 0.489 | 2.56, 2.54, 2.24 | 2.2 to 2.3 |
| Link-time optimization | 0.505, 0.499, 0.463 | 2.43, 2.33, 2.04 | 3.4 to 3.6 |
| jemalloc with huge pages, in every process | 0.511, 0.520, 0.441 | 2.39, 2.32, 2.10 | 3.4 to 3.5 |

So the tick buys 3 to 8% for 1.2 ms. A thread that reads a heavy stream keeps its short tick, so a storm's delay is unchanged.
All threads together then sleep about 12,000 times a second, and [fewer sleeps raise the p99](per-message-cost.md).

**Shares.** Every worker computed all shares 20 times a second, under a lock that each health sample also took. Now a worker
leaves its load in a slot, and whichever completes half of the loads computes and publishes. With up to three workers, as in
every fault seed, nothing changes. With eight, simulated `storm.toml` and `weighted.toml` have share errors of 3.76 and 4.59%,
against 3.66 and 4.61%.

**The cap of 16 workers** came from a bit mask, and from each thread watching every worker for lateness. A thread now stands in
for three others, and the cap is 256. The pacer keeps its lock, now with a short spin. The health monitor keeps its own.

## Why 4,000 sessions collapsed

The machine ran out of cores. With the relay, the gateway took 10 of 32 and only 4 were idle, for both builds. The rig was
0.6 to 3.3 s late, late frames needed keyframes, and the pacing rate fell to 0.5 to 0.8 Gbps. With the link model inside the
clients, one run each:

| Load | Gateway's cores; idle | Result |
| --- | --- | --- |
| 3,000 call-center sessions | 4.5; 19 | Every promise holds. Light p99 4.0 ms. 341 MB, against 330 at 779f3ced |
| The same beside a storm of 200 | 7.9; 10 | Every promise holds. p99 2.7 ms |
| 5,000 call-center sessions | 9.7; 6 | Every promise holds. Light p99 7.7 ms |
| The same beside a storm of 200 | 11.1; 3 | The CPU limit halves the pacing rate. p99 147 ms |
| Three times `full_gateway.toml`, at 30 Gbps | 11.5; 2 | 20 Gbps, p99 61 ms. Invalid: the rig was late |

Twice `full_gateway.toml`, with the default relay, carried 19.1 Gbps on 8 cores. That run was invalid too, at a p99 of 43 ms. I did not run
779f3ced with that load on this machine. On a Xeon, it had passed at 6.6 ms.

## Wire bytes

`call_center.csv` takes 1.14 wire bytes for each payload byte on a link without jitter, and 1.28 with 0.3 ms. The difference is
the train of padding that verifies the link's rate every 2 s, whenever timing is too noisy for a small frame to do so.
Trains of half the size give 1.22. But of 16 sessions whose link fell from 100 to 70 Mbps, some then missed the fall, and broke
promise 3's burst bound 17 times, against none. So the trains stay. Even headers of 10 bytes less would gain only 0.01.

At 98e82c0a the simulator gives 1.14 and 1.27, and one real run of 200 sessions on a busy host gave 1.23. So **the target of 1.2 holds only without jitter.** Large frames could replace part of a train. But the trace
has one frame over 16 KB in 3.3 s, against a train of 25 KB every 2 s, so I estimate 1.24 and did not build it.

## Not done

| Option | Gain | Why not |
| --- | --- | --- |
| Link-time optimization | 15% of the gateway's instructions; 1 to 6% of its time | Each link then takes a minute of CPU time, which no cache saves. It suits a release build. |
| Higher inlining limits | 7% of the instructions, no fewer misses | Not timed. |
| Huge pages | 0 to 6% | A first touch can stall a worker [for 8 to 30 ms](cold-memory.md), and it needs another allocator. |
| One visit, with rate targets and grants on a timer | At most 1,300 instructions, or about 1.5%, by the profile | Not built. A target would fall later, and the visit after a send would need a second copy of the timers' logic. |
| A decoder with a local index | None | It stays, because it is as short as the old one. |

The kernel has 60% of a light frame. In one profile on a busy Xeon, `sendmmsg` had 16% of all samples, `recv` 14%, of which
TCP's acknowledgments were 8, checkpoints 5%, sleeping 5% and `epoll` 3%. So **fewer and cheaper messages are what remains**.
Reports and checkpoints are about a tenth of the time each, and promise 4 needs only one of them to be this frequent.
