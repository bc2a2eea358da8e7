# Every run behind the benchmarks of 0.2.0

docs/benchmarks.md gives ranges. This file has each run, in order.
`git show 350dc1b:docs/benchmarks.md` has the previous release's runs, its invalid ones included.

## At 1604324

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

## At cb8e080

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

## Not measured again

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
