# Coalescing wake-ups

## Problem

The first real `storm.toml` run took 0.69 core in the gateway for 1 Gbps, and as much in each other role. In the
profile, `finish_task_switch` and the spin lock release at the end of a wake-up had 19% of the samples. One timer sleep
costs about 30 µs of CPU time on these virtual machines, and a 10-segment send 8 µs.

My first guess was to moderate only above 12,000 events a second, with a fixed 250 µs interval. It never engaged at 1 Gbps.

## Options

`storm.toml` cut to 10 s, on 8 cores of a quiet 32-core EPYC VM, two runs each. CPU is the gateway's, in seconds.

| Option | Light p99, ms | CPU |
| --- | --- | --- |
| Gateway interval 250 µs | 1.89, 2.03 | 5.5, 5.7 |
| No moderation | 1.93, 1.67 | 6.4, 6.2 |
| 100 µs, and 50 µs in the relay | 1.79, 1.67 | 6.6, 6.2 |
| Two workers, each under the threshold | 1.74, 1.76 | 8.3, 8.3 |
| 250 µs, and endpoints moderated from 1,000 events a second | 2.20, 2.06 | 5.9, 5.6 |

`full_gateway.toml` cut to 10 s, on all 32 cores, one run each:

| Option | Light p99, ms | Gbps per core |
| --- | --- | --- |
| 8 workers, 250 µs | 4.24 | 1.62 |
| 8 workers, 500 µs | 4.60 | 1.75 |
| 6 workers, 250 µs | 3.90 | 1.86 |

Without moderation in the desktops and clients, an earlier build fell from 80% to 63% of the uplink at full size.

## Decision

Delay ranks above CPU time, so one worker should hardly wait, and many workers should not multiply the cost. The interval
is 55 µs times the number of workers. Endpoints moderate only from 4,000 events a second, which one user's device never
reaches.

## With audio

Audio in every session nearly doubles the events of `storm.toml`. In two alternating 7 s runs on a noisy 8-core VM, a
second worker cut the audio p99 from 4.9 and 5.4 ms to 3.7 and 2.7 ms. Without audio it raised the light p99 from 2.8 and
2.1 ms to 4.4 and 3.0 ms, so the default is unchanged.
