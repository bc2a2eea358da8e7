# What the fixes since 0.2.0 cost

Commits d3f05dc and cdb6a78 ran alternately, three times each, on an otherwise idle EPYC VM with 32 cores. The scenario was
`vuora run scenarios/full_gateway.toml`, and all six runs passed `check`. The queries read a month of history from
`ledger_history ARCHIVE 1 22` in SQLite, grouped by account, and both commits printed the same bytes.

| Measure | d3f05dc | cdb6a78 |
| --- | --- | --- |
| Light users' p99, ms | 2.54, 2.54, 2.45 | 2.64, 2.66, 2.71 |
| Largest share error, % | 6.58, 6.61, 5.65 | 6.33, 7.05, 6.49 |
| Gbps per core | 2.30, 2.28, 2.38 | 2.27, 2.39, 2.65 |
| Gateway memory, MB | 418, 457, 436 | 444, 418, 428 |
| Query of one hour, s | 0.29, 0.29, 0.29 | 2.11, 1.77, 1.48 |
| Query of the month, s | 0.88, 0.99, 0.79 | 0.94, 0.94, 0.81 |

The light p99 is about 5% higher, and I did not trace which fix causes that. The hour's query is slower because it reads every
minute of each connection that crosses the range's boundary.

## Commit 0d276d7

It alternated with d3f05dc, three times each, on an EPYC VM with 32 cores: `benchmarks/sections.py --run-count 1 SECTION`. Steal time was
under 0.4%, except in the `storm_kill` runs (up to 1.5%). Two later commits change only a peer's connect and a waiting desktop's search.

| Section | Figure | d3f05dc | 0d276d7 |
| --- | --- | --- | --- |
| `storm` | Light p99, ms | 1.62, 1.57, 1.52 | 1.54, 1.66, 1.54 |
| | Share error, % | 2.34, 2.38, 2.08 | 2.34, 2.36, 2.58 |
| `full_gateway` | Light p99, ms | 2.50, 2.46, 2.42 | 2.55, 2.70, 2.43 |
| | Light p99.9, ms | 8.21, 8.24, 8.10 | 8.22, 9.10, 8.13 |
| | Share error, % | 5.27, 6.56, 3.94 | 7.58, 7.46, 5.17 |
| | Gbps per core | 2.40, 2.49, 2.48 | 2.15, 2.22, 2.28 |
| | Memory, MB | 436, 434, 439 | 450, 425, 408 |
| `restart` | Worst resume, ms | 1201, 1197, 1202 | 1196, 1197, 1199 |
| | Broken `pacing_rate` cases | 0, 0, 0 | 0, 0, 4 |
| `peers_storm` | Light p99, ms | | 0.772, 0.687, 0.702 |
| | The same for capped TLS | | 7.29, 6.78, 7.33 |
| `weighted` | Share error, % | | 5.07, 4.93, 5.10 |
| `stall` | Expired frames | | 0, 0, 3 |
| `shift_start` | Admission, ms | | 1401, 1383, 1490 |
| `storm_kill_spare` | Worst resume, ms | | 972, 925, 942 |
| | Broken `fair_share` cases | | 7, 3, 8 |
| `storm_kill_fleet` | Worst resume, ms | | 728; invalid: 762, 860 |
| `core_limits` | Mbps on 3 cores | | 8284, 9022, 7150 |
| | Mbps on 2 cores | | 4550, 2332, 2916 |
| `static_screens` | Cores | | 0.202, 0.232, 0.224 |

The fixes cost about a tenth of the Gbps per core. Three results are worse than 0.2.0's published ones, and were not traced: the rate on 3
cores (8.95 to 9.56 Gbps then), `storm_kill_spare` (one broken run of three then), and the broken `restart` run. The WebRTC comparison, the
fleet, `idle`, `peers_cost`, the commands and the soak were not measured again.
