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
was 55 µs times the number of workers, and is now 80 (see below). Endpoints moderate only from 4,000 events a second, which one user's device never
reaches.

## With audio

Audio in every session nearly doubles the events of `storm.toml`. In two alternating 7 s runs on a noisy 8-core VM, a
second worker cut the audio p99 from 4.9 and 5.4 ms to 3.7 and 2.7 ms. Without audio it raised the light p99 from 2.8 and
2.1 ms to 4.4 and 3.0 ms, so the default is unchanged.

## Sharing threads, and deferring heavy input

At 1.5 Gbps on seven workers, every frame and every report woke a thread, and 22% of the samples were in
`finish_task_switch`. Two changes went in together: workers share threads by load, and streams over 4 Mbps and datagrams
wake a thread at most once a millisecond. `peers_cost.toml`, three alternating runs on 32 cores:

| Workers | Before: Gbps per core | p50, ms | After: Gbps per core | p50, ms |
| --- | --- | --- | --- | --- |
| Seven | 2.11, 2.27, 2.10 | 0.31 | 3.22, 2.89, 2.62 | 0.79 |
| One, which shows the deferral alone | 2.63, 2.75, 2.63 | 0.31 | 3.30, 3.63, 2.90 | 0.97 |

I had expected 5 Gbps per core. The rest is per byte, or is the cost of waking the load program's threads, which is 17% of
our profile and 14% of the TLS peer's.

- **The first controller never lowered the count** for `idle.toml`. It required every 10 ms of every thread to fit, and one
  in 140 always failed. The mean of all threads over 200 ms fixed that, but review showed that it would
  keep pairing one flooded worker with another. It now uses the busiest thread's mean.
- **Deferral first cost light frames 0.07 ms** in `storm.toml` (p99 1.66 to 1.72 ms against 1.55 to 1.71, for 5% less CPU
  time), because the deferred input was read before them. Light streams are now read and sent first.
- **Running a late thread's worker** on another thread, with the previous change, lowered `full_gateway.toml`'s light p99
  from 2.70, 2.76 and 3.04 ms to 2.38, 2.44 and 2.59 ms, for 2% more CPU time. It also replaced a handover protocol with
  one flag.

The interval and the worker count, in six 8 s runs each of `full_gateway.toml`:

| Interval per worker; workers | Median CPU-seconds | Median light p99, ms | Worst share error |
| --- | --- | --- | --- |
| 55 µs; 7 | 38.5 | 2.9 | 8.1% |
| 110 µs; 7 | 34.8 | 2.8 | 6.8% |
| 55 µs; 5 | 33.5 | 2.4 | 33% |
| 110 µs; 5 | 32.5 | 2.7 | 9.0% |

Five workers leave too little room for a wave of keyframes. On the quietest runs, 110 µs added 0.1 to 0.3 ms, so the
interval is between the two, at 80 µs.

## One limit for each cause

With only heavy sessions, a thread slept twice a millisecond: for the interval, which all events had switched on, and then
for the deferral. Urgent input is now moderated by its own rate alone. `peers_cost.toml`, three alternating runs on 32 cores:

| Variant | Sleeps a second | Gbps per core | p50, ms |
| --- | --- | --- | --- |
| Before | 1,460 | 2.97, 3.26, 3.26 | 0.80 |
| **One limit for each cause** | 950 | 3.32, 3.52, 3.20 | 0.81 |
| And a deferral of 2 ms | 560 | 3.57, 3.78, 3.42 | 1.30 |
| And scratch buffers for each thread, not each worker | 540 | 3.61, 3.60, 3.59 | 1.34 |
| And a deferral of 4 ms | 310 | 3.63, 3.66, 3.52 | 2.18 |
| TLS peer | 2,400 | 2.80, 2.94, 3.15 | 0.31 |

I had expected 4.8 at 4 ms. A fifth of the wake-ups gains only 14%, so the rest is the cost of each frame and byte. The
deferral stays at 1 ms, because it also delays input events. `full_gateway.toml` and `idle.toml` did not change.

## Less moderation

`full_gateway.toml` for 8 s on 32 cores, in the three rounds without steal time:

| Interval per worker; per thread of the rig | Light p50 / p99, ms | Gbps per core |
| --- | --- | --- |
| **80 µs; 30 µs** | 1.2 / 2.37 to 2.41 | 2.21 to 2.26 |
| 25 µs; 30 µs | - / 2.01 to 2.13 | 1.74 to 1.79 |
| 25 µs; 10 µs | 0.8 / 2.09 to 2.33 | 1.63 to 1.67 |

A quarter more CPU time buys 0.3 ms, so the intervals stay.
