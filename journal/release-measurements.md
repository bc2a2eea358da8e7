# Every run behind the benchmarks of 0.2.0

docs/benchmarks.md gives ranges. This file has each run, in order. No run was repeated or discarded.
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
