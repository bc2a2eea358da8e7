# The rig's CPU time

## Problem

On `full_gateway.toml`, the relay, desktops and clients of 350dc1b took 2.9 times its gateway's CPU time: 197 s for 68 s on one
32-core VM, and 256 s for 87 s on another. The target was twice. **It is missed: the rig takes about 2.3 times as much.**

`perf` put 80% of the relay's time and 60% of the desktops' in system calls. Loopback sends were 49% and 41%, because a sender
also runs the receiver's network stack. Sleeping was another 15% of each. No function of the lab took over 2%, so there was no
code to tune. 39 threads woke about 3,000 times a second each.

## First design: fewer, busier threads

Single runs of 10 s on one 32-core AMD EPYC VM with AVX-512. Its speed drifted: the first row, repeated last, took 133 s.

| Change, each on top of the one above unless stated | Desktops | Clients | Relay | Gateway | Light p99, ms |
| --- | --- | --- | --- | --- | --- |
| None | 37.7 s | 36.8 s | 36.6 s | 42.0 s | 2.51 |
| Heavy sessions wake every 1 ms | 34.7 | 33.1 | 37.5 | 42.2 | 2.59 |
| Every 2 ms | 32.0 | 30.0 | 37.0 | 41.7 | 2.69 |
| Two processes for each heavy group | 30.6 | 29.1 | 35.9 | 40.8 | 2.65 |
| (One, in this row only) | 28.6 | 26.9 | 34.4 | 38.4 | 2.48 |
| 7 relay threads for 11 | 31.0 | 29.3 | 31.7 | 40.9 | 2.86 |
| 5 relay threads | 31.1 | 29.7 | 28.6 | 42.2 | 2.58 |
| The relay delivers whole bursts | 32.8 | 29.9 | 27.3 | 43.0 | 3.07 |
| One process for each light group | 28.6 | 26.1 | 27.4 | 42.8 | 3.66 |

Whole bursts were expected to halve the relay's sends, and saved 5%. The last two rows raise the number that the runs exist to
measure. Waking every 2 ms would delay feedback and grants as long as the rig's own threshold of lateness. So the relay and the heavy
groups got fewer threads, heavy sessions wake about every 0.7 ms, and light sessions kept what they had.

## Second design: fewer cores

A frame costs half as much on a full 8-core host as on an idle 32-core one. So the rig was packed on 12 cores, with the shared
processes, priorities and wake interval of a full host, and the gateway had 8 of its own.

Three alternating runs of 20 s on a 32-core AMD EPYC VM without AVX-512. The gateway's code is the same in all rows.

| Rig | Rig, s | Gateway, s | Gbps for each gateway core | Light p99, ms |
| --- | --- | --- | --- | --- |
| Before | 288, 278, 263 | 96.5, 94.7, 92.0 | 1.90, 1.93, 1.93 | 3.80, 3.18, 3.28 |
| **Fewer threads** | 198, 190, 200 | 84.9, 82.0, 85.9 | 2.15, 2.23, 2.13 | 2.46, 2.35, 2.50 |
| Fewer cores | 174, 169, 173 | 82.6, 77.1, 81.1 | 2.20, 2.36, 2.25 | 3.70, 3.58, 3.82 |

The third run of the first row broke `fair_share` and `gateway_rate`. 350dc1b's gateway takes about 84 s on this processor, by its
published 2.2 Gbps for each core. Packing nearly reaches the target, but adds 1.2 ms to the light p99, so it is not the default.
`gateway_core_count` with `taskset` selects it.

**The rig's change alone makes the gateway look 13% more efficient.** Probably fewer threads compete for its physical cores and caches.
That is no gain of the product, and comparisons with 350dc1b must take it out.

## Not built

Shared memory between the relay and the clients would remove a loopback hop, which the profile puts at a fifth of the rig's time.
But the clients would then no longer run the product's sockets, whose timestamps and overflow counter the promises rest on.

## Eight cores

Neither design changes a full host, which already had three threads for each role. On 8 cores of a VM with 12% of steal time,
`restart.toml` and `stall.toml` each took 161 s of CPU time, 56 s of it in the gateways, and both were invalid. Waking every 1.5 to
2 ms saved nothing measurable there. What remains is the product's own work for each message, in the endpoints and the gateway.

## With frames sealed only once

A later build sends sealed frames without a second cipher. In single runs on one VM with AVX-512 and 9% of steal time, its rig took
195 s, and 350dc1b's rig and gateway 256 s and 87 s. That is 2.25 times for 2.95. Both 8-core runs were still invalid.

## The fleet on one host

`small_fleet.toml` was invalid in both runs on 32 cores. In the one examined, clients were up to 86 ms late in the 1.4 s after the
kills, when 960 sessions move and dial new standbys. `fair_share` was inconclusive for the storm, with errors of 66% and 47%, whose
cause was not found. `one_host_fleet.toml` has half the sessions. It passed three runs in a row, with share errors of 1%.
