# Memory that the hypervisor has taken back

After a kill in the storm, the relay fell 250 ms behind on a host with idle cores, and the first run on a new machine was the
worst. Tuning the allocator helped a little (scattered-failover.md), so I timed `MADV_POPULATE_WRITE` on 500 MB.

| Memory | µs for each 4 KB |
| --- | --- |
| Small pages that were in use a moment ago | 2.2 |
| Huge pages, the same | 0.24 |
| Huge pages, never used or free for 6 s | 53 to 66 on one machine, 16 to 17 on another |

These virtual machines report every free 2 MB block to the hypervisor, which unmaps it. A queue that grows by 1 MB then stalls
its thread for 4 to 15 ms, which makes it grow further. Some hosts do not take memory back, and have no such cost.

| Option | Result |
| --- | --- |
| Each process prefaults its own heap | Not built: it needs a size for every process, and misses restarted gateways. |
| **The runner touches memory, and frees all but one page of each MB** | The fragments are too small to be reported, and Linux allocates them first. It takes about 1 s for each GB. |
| The same for the kernel's own pages, through page tables | No effect beyond the noise, in six runs. Dropped. |

| Scenario | Without | With |
| --- | --- | --- |
| `stall.toml` on 8 cores, Gbps for each gateway core, two hosts | 2.18, 2.87 | 2.77, 3.00 |
| `restart.toml` on 8 cores, the same | 0.97, 0.86 | 0.94, 0.91 |
| A kill in the storm on 32 cores, worst resume in s (steal time) | 1.78 (19%), 1.36 (26%) | 0.92 (6%), 1.13 (16%), 3.18 (18%), never (26%) |
| `full_gateway.toml` on a host that takes no memory back, Gbps for each core | 2.19, 2.14, 2.23 | 2.23, 2.11, 2.28 |
| The kill with 16 relay threads, alternately, at 11 µs a page: worst resume in s | 0.78, 0.80, 0.77 | 0.89, 0.81, 0.78 |
| The rig's worst lateness in those runs, in ms | 140, 117, 98 | 112, 73, 60 |
| Gbps for each gateway core in those runs | 2.21, 2.16, 2.20 | 2.11, 2.14, 2.28 |

All the 8-core runs were invalid, so my guess that cold memory caused their collapse was wrong. Steal time dominates the third
row, and the fourth compares two commits. The reserve lowers the rig's worst lateness by a third, and improves no figure of the
product.

A deployed gateway has no such reserve. `check` prints its size, and the `prefault` benchmark section measures both ways.

Reporting probably stalls the machine's network too. In fleet runs that started just after another run had freed its memory,
relays on all hosts were 20 to 140 ms late every 2 s, which is the reporting interval. The first run on the same hosts was not.
