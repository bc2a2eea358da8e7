# The gateway's CPU time

## Problem

The target is 1.6 cores per 10 Gbps, from a roofline of 1.2. The first `full_gateway.toml` run used three cores for
1.7 Gbps. The target is still missed: see docs/benchmarks.md.

## The roofline on these machines

I sized the gateway from the initial design's stage costs, at one worker per 3.5 Gbps. With 1,000 sockets and keys and frames
that are not in cache, bare ingest, sealing and sending cost 1.35 to 2.25 cores on these VMs (journal/send-path.md),
before feedback, checkpoints, the ledger or any wake-up. A cache miss took 150 to 350 ns. The hosts are shared: in a
22 s run, the 32 virtual cores waited 3 to 190 s for real ones, and the guest counts part of that as CPU time.

## Steps

`full_gateway.toml` on 32-core EPYC VMs, one run each. Rows between two rules shared a machine. The noise is of the size
of most gains.

| Change | Wire, of the uplink | Gbps per core | Light p99, ms |
| --- | --- | --- | --- |
| Three workers | 17% | 0.58 | never shown |
| --- | | | |
| Six workers, batched loss notices, sending before ingest, CUBIC ingest, moderated wake-ups | 84% | 1.60 | 11.0 |
| The same, with huge pages for the heap | 80% | 1.59 | 12.9 |
| The same, on four workers | 50% | 1.20 | 38 |
| --- | | | |
| Half the feedback for light flows | 84% | 1.79 | 18.6 |
| And prefetching of session state and frame bytes | 91% | 1.95 | 9.5 |
| And `TCP_QUICKACK` off | 93% | 2.06 | 8.9 |
| --- | | | |
| A soft gate between shards, without `TCP_QUICKACK` (10 s run) | 96% | 1.86 | 3.9 |

- **Loss notices.** Overloaded, the gateway wrote one TCP message and one datagram for each discarded frame, and TCP
  writes took 21% of its time. Batched with the checkpoint, they take 7%.
- **Receive livelock.** Each cycle read 192 KB and sent one batch, mostly of cursors, so most frames were read only to
  expire. A cycle now sends for up to 400 µs.
- **Prefetching** seemed to gain 9%. That row is noise: see the next section.
- **`TCP_QUICKACK`** was a wrong guess. Acknowledgments inside `recv` take 10%, but the segment count was 3,354,000 with
  it and 3,352,000 without, so its row is noise. It is removed.
- **Huge pages** gained nothing that I could measure in two pairs of runs, and both had a worse p99. A first touch takes
  up to 7 ms.

## The prefetches had never run

A later profile showed cache misses on objects that the prefetch list named, and almost no time in the prefetching itself.
The disassembly had no prefetch instruction there. GCC regards a function that only prefetches as pure, and deletes its
calls. An empty `asm volatile` keeps them. I had credited a gain to code that did not exist, from one noisy run.

Gateway cores during 3 s of the storm, one run each on one 32-core VM, at 12 to 28% steal. The first row was repeated last.

| Change | `full_gateway` | Light p99, ms | `idle` |
| --- | --- | --- | --- |
| Before | 4.60, 4.61 | 7.0, 10.2 | 2.91 |
| Prefetches kept | 4.30 | 6.2 | |
| And more ranges, prefetching for a batch of feedback, no visit for a postponed timer | 4.08 | 7.5 | 2.61 |
| And `MSG_PEEK` | 4.15 | 11.6 | |
| The same on four workers; `idle` on two | 3.63 | 16.8 | 1.59 |
| And huge pages | 3.52 | 21.6 | 1.59 |
| And pinned threads | 3.58 | 22.4 | 1.68 |
| The same on three workers; `idle` on one | Saturated at 7.5 Gbps | 40.6 | Saturated |

- **`MSG_PEEK`** was meant to remove acknowledgments: Linux sends one from `recv` only if the socket is then empty, so the
  worker left each small record there until the next. Segments fell by 6 to 9% and CPU time did not. It is not kept.
- **Decrypting in place** (the kernel copies into the frame's buffer) cut the cipher's share from 9.1 to 5.6%, and the
  second `recvmsg` raised reading from 19.1 to 22.6%. I kept it because it simplified the read order, having timed
  only the steady state. With 1,000 sessions starting on one of two gateways, it lost 15,000 to 45,000 frames in the first
  2.5 s of each of six runs, against at most 73 without it, and resumed in up to 2.6 s after a kill, against 1.1. I suspect
  page faults inside the kernel's copy, but did not prove it. It is reverted.
- **intel-ipsec-mb** clears one global error variable in every call. Four threads sealed 1,400 bytes in 160 to 304 ns each,
  and four processes in 141 to 184 ns. Decryption now makes one call for each read. A copy of the library for each worker
  could save at most 2% more.
- **Checkpoints and echoes that go with a frame** removed 23 timer events for each session-second. Together with the previous
  two changes, `full_gateway` took 4.83 and 5.04 cores against 4.94 and 4.95, so nothing measurable. They matter at low
  load, where each timer was a wake-up (journal/wake-ups.md).
- **The rig** costs the gateway 9%: 37.5 CPU-seconds in 8 s when the rig's threads wake every 50 µs, and 34.6 at 250 µs, in
  six alternating pairs. The sender pays for waking the receiver.

## Profile

As shares of the gateway's samples in `full_gateway.toml`:

| Part | Before the prefetches ran | After |
| --- | --- | --- |
| Reading streams, of which acknowledgments are about half | 19% | 23% |
| `sendmmsg` | 20% | 21% |
| AES-GCM | 18% | 12% |
| Checkpoints to desktops | 5% | 6% |
| Sleeping and waking | 6% | 7% |
| `epoll` and `recvmmsg` | 4% | 4% |
| Our own code | 27% | 25%: prefetching 4%, the timer heap 1.2%, no other function over 0.7% |

The kernel alone takes 2.3 to 2.6 cores, so no change to our own code reaches 1.6 on these machines. It handles 91,000
reads, about 100,000 sends and 15,000 writes a second, each on sockets that another core touched last, and on loopback
the sender also runs the receiver's network stack.

## Compiler and cipher

| Trial | Result |
| --- | --- |
| Link-time optimization, two pairs of `full_gateway` on one 32-core VM | 3.44 and 3.26 cores, against 3.58 and 3.17. Not kept. |
| Decrypting 30 KB on a busy VM: into a cached buffer; a cold one; a cold one with the best of five ways to prefetch | 6.6; 8.3; 7.8 µs |
| Sealing the same as 21 datagrams | 8.1; 10.8; 9.8 µs |
| Turns of 125 and 60 µs in place of 250, in the simulated `storm.toml` | Light p99 1.15 and 1.10 ms against 1.16, for 34% and 118% more send calls |

I had taken the cipher to be bound by cache misses. It is bound by the core, at about 4 GB/s, so the two passes alone take
0.6 core per 10 Gbps here. The same build took 3.2 cores on one host and 4.3 on another, both nearly without steal time.
The slower kind of host has no AVX-512, and Debian 12's intel-ipsec-mb uses vector AES for GCM only with it. The hosts with
AVX-512 were not identified at the time, so the cipher's part of that difference is a guess.

## Not tried

- One connection for many sessions, which production rules out. [send-path.md](send-path.md) bounds the gain of UDP ingest.
- Holding frames in the desktop while the gateway is backlogged. In the storm, 38% of the ingested bytes are discarded,
  which I estimate at 7% of the CPU time.
