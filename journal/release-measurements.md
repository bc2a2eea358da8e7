# Every run behind the published benchmarks

docs/benchmarks.md gives ranges. This file has each run, in order, and the obstacle behind each miss.

## 0.4.0, at 6d30e454

One 32-core EPYC VM of family 25 built the three versions, each as its own `scripts/setup` does. Steal time was under 0.7%, except 3% in the first
version's second `full_gateway` run.

| Case | Figure | 6d30e454 | 779f3ced | ed7f1a0 |
| --- | --- | --- | --- | --- |
| `storm` | p99, ms | 1.63, 1.66, 1.56 | 1.57, 1.63, 1.54 | 1.86, 1.91, 1.84 |
| | Share error, % | 1.89, 1.92, 2.08 | 2.35, 2.07, 2.28 | 3.20, 2.67, 3.49 |
| `full_gateway` | p99, ms | 2.49, 2.61, 2.52 | 2.56, 2.44, 2.50 | 2.28, 3.54, 2.88 |
| | Share error, % | 7.53, 7.90, 7.89 | 6.92, 7.26, 6.30 | 6.43, 8.44, 23.8 (broken) |
| | Cores | 3.96, 4.14, 3.92 | 4.07, 4.13, 4.05 | 4.42, 4.87, 4.53 |
| | MB | 348, 344, 333 | 426, 438, 440 | 362, 367, 371 |
| `light_250` | Cores | 0.342, 0.364, 0.322 | 0.486, 0.432, 0.452 | |
| | p99, ms | 2.85, 2.86, 2.88 | 1.60, 1.62, 1.58 | |
| `light_1500` | Cores | 1.62, 1.56, 1.59 | 2.50, 2.71, 2.34 | |
| `two_cores` | Shown Mbps | 1,801, 3,285, 3,095 | 892, 2,455, 869 | |
| | Share error, % | 88.5, 65.3, 42.7 | 38.7, 40.2, 40.5 | |
| | Cases that broke `fair_share` | 2,551, 2,890, 1,242 | 1,063, 658, 1,724 | |
| | Other broken clauses | `session_start` and `picture_age` 15; `true_reason` 2; `true_reason` 1 | None | |
| `weighted` | Share error, % | 4.99, 4.97, 5.06 | | |
| `stall` | Expired; repayment, ms | 0, 1, 0; 981, 1,133, 1,013 | | |
| `restart` | Worst resume, ms | 883, 838, 892 | | |
| `storm_kill_spare` | Worst resume, ms | 670, 814, 708 | | |
| `shift_start` | Admission, ms | 1,212, 1,215, 1,175 | | |
| `static_screens` | Cores | 0.164, 0.182, 0.168 | | |

| System | Storm p99, ms | Share error, % | Gbps per core | With 1,000 sessions |
| --- | --- | --- | --- | --- |
| Vuora | 0.689, 0.602, 0.663 | 0.42, 0.45, 0.48 | 3.67, 3.55, 3.34 | 1.72, 1.76, 1.62 |
| TLS | 11.6, 12.0, 13.9 | 13.5, 44.4, 37.7 | 3.17, 3.14, 2.88 | 1.76, 1.68, 1.73 |
| TLS, capped | 7.40, 7.06, 8.51 | 2.57, 2.81, 2.88 | | |
| SRT | Infinite in each | 69.1, 77.4, 58.5 | 0.414, 0.426, 0.429 | |
| SRT, capped | 33.7, 33.4, 34.1 | 0.86, 0.59, 0.57 | | |

A second VM ran the following. Its cores waited for the host for 73, 69 and 139 s in the `fleet_faults` runs, and for 184 s in the floor's six.

| Case | Figure | Runs |
| --- | --- | --- |
| `fleet_faults`, restart | Last picture, s; sessions over 10 s | 18.5, 13.6, 15.8; 6,768, 4,129, 2,822 |
| `fleet_faults`, zone | Resume; `fleet_full`; return, s | 1.21, 2.18, 8.62; 2.50, 2.63, 8.36; 7.35, 13.1, 20.1 |
| `floor`, 400 agents | p99 without; with observers, ms | 6.8, 9.8, 7.4; 26.9, 20.9, 13.5 (each invalid) |
| `sizing`, 1,000 agents | Cores of Vuora; TLS | 2.65, 2.43, 2.44; 4.05, 3.93, 4.04 |
| `sizing`, 400 designers | The same | 3.37, 3.40, 3.35; 11.5, 11.4, 11.6 |
| `agents_1000`; `light_3000` | Cores | 1.10, 1.05, 1.18; 3.30, 3.67, 3.98 |

The WebRTC and browser comparisons print only ranges.

### Worse than 779f3ced

- The share error of `full_gateway` is higher in each pair, and that of `two_cores` too. The cause was not traced.
- `two_cores` breaks `true_reason`. The violations' text was not kept, and they were not traced.
- Light sessions alone have a p99 that is 1 ms higher. That is the price of [the longer tick](frame-cost.md).

### Obstacles

| Miss | Obstacle and measurement |
| --- | --- |
| CPU time of light sessions | Frames are 137 of a session's 174 packets a second, and the rest carry the ledger and failure detection: [frame cost](frame-cost.md#fewer-datagrams-and-less-memory). |
| CPU time of `full_gateway`; twice the TLS proxy | Bytes take 30%, and waking threads for light frames most of the rest. Fewer threads raise the light p99 (same section). Without segmentation offload, the product carries 1.5 to 3.4 times the proxy's payload per core. |
| 5,000 sessions; 30 Gbps | The rig [runs out of the 32 cores](frame-cost.md#why-4000-sessions-collapsed). At 98e82c0a it was late for over 70% of the storm's session-seconds in both. |
| Wire bytes | Under jitter, [padding must verify the link's rate](frame-cost.md#wire-bytes) every 2 s. |
| Two cores | Under a share of 10 Mbps the storm's keyframes no longer fit. Shares break [at the logins and the storm's start](cpu-shortage.md#shared-datagrams-a-livelock-and-the-quota). |
| Share error of `full_gateway` and `weighted` | Earlier traces found [the storm's first second, and a stall within a window](share-errors.md#open). These runs were not traced. |
| Restart and zone | [The machine saturates](fleet-faults.md#why-it-collapses). The runs averaged 18 to 19 of 32 cores, rest included. The restart is worse than at 9cc4dbc, where 8 to 24 sessions were late. That was another VM, and the cause was not traced. |
| The floor | At 98e82c0a, 1,000 agents made the rig late for 83% of one gateway's session-seconds. At 749e4c80, on a quiet VM, one pair with 400 agents passed with 3.49 and 3.56 ms. That was without rerouting on silence, so the kill's 1.5% of frames were lost and did not count. |
| The return after a dip | A rise test is due up to a quarter of the dip's length after its end, and gains 14% a step: [the trace](webtransport.md#the-slow-return-after-a-capacity-step). |
| The browser's p99 | A page has [no kernel timestamps](webtransport.md#measurements). One clean run fell to 8.3 Mbps, which was not traced. |
| The other WebRTC misses; a fifth of capped SRT's share error | Not traced in these runs. [The comparison](webrtc-comparison.md) has the earlier causes. |

### The rehearsal, at 98e82c0a

- `stall` shed 16.5% and broke `fair_share` in 75,471 of 88,200 cases. The guess that the CPU limiter caused it was wrong: each pause suspended worker threads
  for longer. Commit 68777228 fixed it.
- Four runs at once, on 8 cores each, gave `storm` a p99 of 1.75, 1.58 and 1.99 ms for the three versions, against 1.57, 1.51 and 1.84 alone. `peers_storm` gave 0.78
  against 0.76 ms. `peers_cost` lost 7 to 8% of its Gbps per core, so every CPU cost was measured alone.

### Not measured on 0.4.0

`git show 98e82c0a:docs/benchmarks.md` has the methods.

| Case | Commit | Result |
| --- | --- | --- |
| `storm_kill_fleet` | 0d276d7 | Worst resume 0.73 s in the one valid run of three |
| `thousand_gateways` | 1604324 | See below |
| `one_host_fleet.toml` | cb8e080 | Three runs passed; share error 0.8-2.3%; worst resume 1.30-1.33 s |
| `full_fleet.toml`, 30,000 sessions simulated once | Before d8897fa | Passed; light p99 8.7 ms; share error 4.8%; worst resume 1.11 s; 297 s and 23 GB |
| `fleet_faults`, 30,000 logins | 9cc4dbc | Met in one run of three; about 1,600 late in the others |
| `fleet_faults`, 8 silent deaths under 12,000 sessions | 9cc4dbc | 1.57-1.69 s |
| The floor, 1,000 agents simulated once | Before 98e82c0a | p99 1.079 ms, and 1.081 with observers |
| `simulate` of `demo`; `storm`; `soak`, s | 749e4c80 | 1.2-1.3; 8.8-10.4; 43-45 (cb8e080: 1.1-1.2; 5.7-8.4; 25-27) |
| `check` or `report` of the same, s | 749e4c80 | 0.06; 0.13-0.16; 1.1-1.2 |
| `cpu_shortage` | | [Its own journal](cpu-shortage.md#real-processes) |

## 0.2.0

`git show 350dc1b:docs/benchmarks.md` has the runs of 0.1.0, its invalid ones included.

### At 1604324

One 32-core AMD EPYC VM of family 25, without AVX-512, ran one section at a time. 350dc1b was not run beside these.

| Section | Steal time, % | Figure | Runs |
| --- | --- | --- | --- |
| `restart` | 1.0, 1.3, 3.4 | Worst resume; median, ms | 1205, 1207, 1223; 930, 933, 938 |
| `shift_start` | 0.1 in each | Admission, ms | 777, 762, 753 |
| `stall` | 0.1, 0, 0 | Repayment, ms; frames expired | 960, 960, 967; 0 in each |
| | | Longest burst, ms; shed, % | 1.53, 1.68, 1.46; 0.123, 0.087, 0.076 |
| `weighted` | 0 | Share error; spread, % | 4.93, 4.85, 5.03; 3.85, 3.61, 3.69 |
| `storm_kill_spare` | 0.3, 0.6, 0.1 | Worst resume; median, ms | 853, 892, 854; 716, 726, 715 |
| | | Cases that broke `fair_share` | 0, 15, 0 |
| `storm_kill_fleet` | 0.1, 0.1, 0.2 | Worst resume; median, ms | 914, 788, 921; 688, 686, 698 |
| `thousand_gateways`, 40 | 0 | Worst resume; median, ms | 701, 701, 701; 659, 678, 678 |
| `thousand_gateways`, 1,000 | 1.3, 0.2, 0.1 | Worst resume; median, ms | 697, 701, 698; 672, 674, 674 |

The second `storm_kill_spare` run was valid and failed. In its first violation, a storm session on the spare gateway offered
42.22 Mbps and got 18.96. The previous release also broke `fair_share` in this section. The cause was not investigated.

| System | Storm p99, ms | Share error, % | Payload Gbps per core | Its p99, ms |
| --- | --- | --- | --- | --- |
| Vuora | 0.618, 0.651, 0.911 | 0.429, 0.459, 0.726 | 4.18, 3.61, 3.57 | 1.74, 1.85, 1.63 |
| Vuora, one worker | | | 4.91, 4.84, 5.05 | 1.95, 1.88, 1.83 |
| TLS | 13.1, 11.6, 14.5 | 37.9, 19.6, 39.8 | 2.86, 2.73, 2.86 | 1.27, 0.922, 0.766 |
| TLS, capped | 7.13, 7.64, 7.20 | 2.69, 2.81, 2.63 | | |
| SRT | Infinite in each | 70.6, 69.8, 55.7 | 0.406, 0.399, 0.406 | 34.4, 34.6, 34.4 |
| SRT, capped | Infinite, infinite, 33.8 | 0.596, 0.749, 1.18 | | |

Steal time was under 0.2% in these. In the storm, which carries only 250 Mbps, the product used 0.40 to 0.45 cores and delivered
220 to 222 Mbps of payload. The uncapped TLS proxy used 0.12 to 0.13 cores for 238 Mbps.

### At cb8e080

Another VM of the same kind, on a busy host. Exit code 1 is a broken promise. The two with code 3 were inconclusive on `fair_share`.

| Section | Steal time, % | Exit code | Light p99, ms | Share error, % | Wire Mbps | Gbps per core |
| --- | --- | --- | --- | --- | --- | --- |
| `storm` | 5.5, 8.1, 0 | 0, 1, 0 | 6.43, 20.1, 1.87 | 9.28, 24.6, 2.28 | 960, 940, 960 | |
| `storm`, 350dc1b | 7.4, 2.7, 0 | 3, 3, 0 | 14.2, 10.7, 1.71 | 22.8, 18.7, 1.9 | 945, 955, 960 | |
| 4 cores | 3.1, 5.5, 1.5 | 1, 1, 1 | 7.17, 7.63, 5.48 | 99.9, 20.4, 17.6 | 7385, 9430, 9472 | 1.98, 2.52, 2.57 |
| 3 cores | 3.5, 5.6, 0.1 | 1, 1, 1 | 9.63, 25.8, 4.04 | 462, 659, 48.7 | 4960, 5193, 8436 | 1.59, 1.66, 2.72 |
| 2 cores | 0, 0, 0.1 | 1, 1, 1 | 10.5, 20.9, 18.5 | 571, 811, 923 | 4264, 3088, 3309 | 1.97, 1.53, 1.60 |
| `one_host_fleet.toml` | 4.6, 0.2, 1.5 | 0, 0, 0 | Infinite | 2.3, 0.76, 1.04 | | |

The second `storm` run broke `fair_share` in 4,072 of 31,418 cases.

| Section | Steal time, % | Figure | Runs |
| --- | --- | --- | --- |
| `idle` | Under 0.1 | Cores | 1.60, 1.59, 1.73 |
| `static_screens` | Under 0.1 | Cores | 0.290, 0.304, 0.276 |
| `peers_cost_1000`, Vuora | 2.2, 1.3, 0 | Gbps per core; p99, ms | 1.76, 1.84, 2.19; 2.78, 5.37, 2.91 |
| `peers_cost_1000`, TLS | 0.1, 0.1, 12.1 | Gbps per core; p99, ms | 1.70, 1.65, 1.35; 0.68, 0.64, 11 |

The WebRTC comparison prints only ranges. Its delay line was late for at most 0.07% of the packets.

`full_gateway` gave no figures on this VM, whose cores waited for the host for about 44% of that time. The first run of each
build was invalid. The product's second run had a light group without a p99.9, on which `scenario_runs.py` raised a TypeError.

It was therefore measured again on a third VM. The TypeError recurred. Both times it hid the run's verdict, and it is not fixed.

| Build | Steal time, % | Exit code | Light p99; p99.9, ms | Share error, % | Gbps per core |
| --- | --- | --- | --- | --- | --- |
| 350dc1b | 6.6 | 3 | 32.7; 70.3 | 65.8 | 2.08 |
| cb8e080 | About 7 | Unknown | Unknown; not finite | | |
| 350dc1b | 0.1 | 0 | 2.63; 8.65 | 6.97 | 2.28 |
| cb8e080 | 0 | 0 | 2.63; 7.94 | 8.01 | 2.84 |
| 350dc1b | 0.2 | 0 | 2.65; 8.54 | 7.10 | 2.31 |
| cb8e080 | 0.3 | 0 | 2.73; 8.33 | 8.09 | 2.48 |

### Not measured again

These were recorded at aa5d194, before 350dc1b. Each is the worst of three runs, in seconds.

| `vuora ledger` on a month of history | SQLite | PostgreSQL |
| --- | --- | --- |
| One session by minute: 21,120 rows | 0.22 | 0.23 |
| One account | 0.06 | 0.16 |
| One gateway by session, in any format | 0.26 | 0.48 |
| One account by minute: 2.1 million entries | 1.2 | 1.0 |
| The fleet by account, for one hour | 0.41 | 1.2, on 8 busy cores |
| The fleet by account, for the month | 1.2 | 1.7, on 8 busy cores |

| Fleet | `status` | `status --gateway` | `status --session` | `/metrics` | A gateway's start |
| --- | --- | --- | --- | --- | --- |
| 1 idle gateway | 0.03 | 0.02 | 0.04 | 0.01 | 0.06 |
| 40 idle gateways | 0.06 | 0.03 | 0.04 | 0.01 | 0.06 |
| 400 idle gateways | 0.14 | 0.05 | 0.13 | 0.01 | 0.06 |
| 1 gateway with 1,000 new sessions | 0.04 | 0.08 | 0.06 | 0.01 | |
| 1 gateway with a month of log | 0.02 | 0.03 | 0.41 for the month | 0.01 | 0.04 |
