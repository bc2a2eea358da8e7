# Twice the traffic on each core

## Problem

Release 0.1.0 (350dc1b) carries 2.1 to 2.2 wire Gbps for each core in `full_gateway.toml`, and the target was twice that.
**It is missed by far.** The figure rose by 13 to 27%, and [a cheaper rig](rig-cost.md) alone accounts for 13%.

## Result

Three alternating rounds on a 32-core EPYC VM of family 25, without AVX-512. `vuora check` passed on all six runs.

| | 350dc1b | Now |
| --- | --- | --- |
| Steal time | 7.9, 0.1, 0.1% | 3.8, 0, 0% |
| Wire Gbps per core | 1.90, 2.18, 2.15 | 2.23, 2.76, 2.44 |
| The same, divided by the rig's 1.13 | | 1.97, 2.44, 2.16 |
| Cores in the storm | 4.93, 4.26, 4.27 | 4.08, 3.33, 3.82 |
| Light p99, ms | 5.29, 2.62, 2.51 | 3.44, 2.52, 2.48 |
| Light p99.9, ms | 9.20, 8.41, 8.34 | 8.52, 8.18, 8.32 |
| Worst share error | 5.5, 5.1, 7.2% | 8.4, 8.7, 9.0% |

The rig's factor was measured with seven threads and may be smaller with fewer. I did not find which change raised the share
error, or why the third run took half a core more than the second. I suspect that it spent longer on eight threads.

| Case, on the same VM | Result | Target |
| --- | --- | --- |
| `idle.toml`, one run | 1.51 cores; 1.65 at 350dc1b | 0.9 |
| `static_screens.toml`, one run | 0.29 core | 0.2 |
| Three cores, one run | 8.7 Gbps, light p99 3.5 ms, shares broken | 9.4 Gbps |
| Two cores, one run | 2.9 Gbps, light p99 19 ms, shares and pictures broken | 7 Gbps |
| Payload per core over the TLS proxy's, 100 sessions | 1.22, 1.30, 1.29 | 1.5 |
| The same with 1,000 | 0.83 at 20% steal time, 1.37, 1.21 | 1.5 |

## The roofline

A full gateway handles about 91,000 reads, 105,000 sends, 27,000 reports and 15,000 checkpoints a second. I derived these
counts from the scenario and the kernel's totals. Each event touches a socket or a session that is in no near cache. Functions
that do little but touch one cold line, such as `sock_poll`, take about 300 ns for each call.

Shares of the samples with pass-through and four threads that seldom sleep, on an EPYC VM of family 26, with AVX-512:

| Part | Share |
| --- | --- |
| `sendmmsg` | 26% |
| `recv`, of which TCP's acknowledgments are 13.5 points | 24% |
| Checkpoints to desktops | 7% |
| The rest of the kernel | 7% |
| Our own code: prefetching 3.5%, timers 1.3%, no other function over 1% | 26% |
| libc, mostly our two copies | 6% |
| AES-GCM | 3% |

That run took 2.9 cores without the profiler, so **the kernel alone takes 1.85**. Twice the old figure on that VM permits 1.8
for everything. Fewer messages are the only way there. Of the kernel's 64 points, 23 are the receivers' network stacks, which
loopback runs in the sender's call. A real gateway would not pay those, but it would pay for its own receive interrupts.

## Each change alone

Cores during 3 s of the storm on family 26, one run each. Noise is about 0.15 core, so the profile's shares say more
about the small changes. Each row's pair shared a VM.

| Change | Cores | In the profile |
| --- | --- | --- |
| [Pass-through](../docs/security.md#records-and-datagrams) on both hops, under the profiler | 4.05 to 4.04 | Cipher and libc: 14.3 to 9.2% |
| The same on four workers, with steal time | 3.32 to 3.11 | |
| Four workers in place of seven | About 3.5 to 3.13; sleeps 9,750 to 6,070 a second | |
| Flat timer table, tags before copies, no second wait after a moderated sleep | 3.11 to 2.92 and 2.98 | |
| Prefetching the next frame's slot, the message queue and the session's slot | 3.05 to 2.89; user time 1.08 to 0.99 | |
| Eight workers in pairs, in place of four | 2.89 to 3.33 and 3.27 | |

- **Pass-through gains little with AVX-512.** Much of the cipher's time was the wait for cold memory, which the copy now has.
  I did not remove the copies: the kernel would take over those misses, and I estimate the gain under 2%.
- **A wake-up costs about 80 µs**, far more than its system calls, which I attribute to cold caches. An interval of 800 µs
  in place of 320, with 2 ms for heavy streams, halved the sleeps and took 3.13 cores to 2.89. It raised the light p99 from 2.34
  to 2.72 ms, so only a thread without heavy streams waits that long. In `idle.toml`, with four workers, sleeps fell
  from 5,160 to 1,890 a second, and the p99 rose from 1.6 to 2.2 ms.

## The worker count

Four workers are the cheapest: 2.75 and 2.72 Gbps per core on family 25, beside 1.97 to 2.09 for 350dc1b. I made that the
default, and it was wrong, because it caps a gateway at four cores:

| Load | Four workers | Eight |
| --- | --- | --- |
| `full_gateway.toml` with audio in every session | 3.9 cores, share error 12.3% | 5.1 cores, 4.3% |
| `peers_cost_1000` | 19 Mbps shown | 6,674 to 7,069 Mbps |

Three workers broke the shares without audio, under steal time. So there are eight, and two share a thread while they fit.
The old controller never paired them at this load: it summed their utilizations, which include the wake-ups that pairing
saves, and it split them after any busy 10 ms. A pair now tolerates 40 ms, and a failed attempt doubles the wait for the next.
`thread_count = 4` remains the cheaper choice for a gateway whose load is known to fit.

## What failed

| Trial, on four workers | Result |
| --- | --- |
| Suppressing the acknowledgment in `recv`, by leaving a timestamp in the socket's error queue | Segments fell from 170,000 to 144,000 a second. Cores: 3.07 against 2.92 and 2.98; idle 1.41 against 1.42. It would also inflate the desktop's round-trip estimate. |
| Huge pages for the heap | 2.95 against 2.92 and 2.98 |
| Pinned threads | 3.21, with more steal time |
| Taking over a late worker after 4 ms in place of 1.3 | Idle 1.46 against 1.42 |

## UDP ingest

`scripts/benchmark roofline roofline_idle`, in cores, as the range of three runs on family 25:

| Stage | `full_gateway.toml`, all that it offers | `idle.toml` |
| --- | --- | --- |
| TCP ingest | 0.64 to 0.68 | 0.30 to 0.32 |
| UDP ingest | 0.39 to 0.40 | 0.09 |
| UDP ingest, with an acknowledgment after a burst that completes 14 KB | 0.57 to 0.62 | 0.10 |
| Tags, copy and `sendmmsg` | 0.61 to 0.63 | 0.24 to 0.25 |

The acknowledgments that a congestion window needs take back most of the gain at full load: 0.03 to 0.10 core remains, before
any retransmission or reordering. Idle sessions would gain 0.2. Neither reaches a target, so UDP ingest stays an experiment.
Both ends of the probe share a thread, which spares TCP the transfers between cores, so it may understate the gain.

## Not built

- **Cursors that travel with a frame.** Their ticks are independent of the frames', so a hold of 1 ms would merge 6% of them.
- **Fewer checkpoints while frames flow**, at most 5%. They are also the echoes that detect a stalled gateway.
