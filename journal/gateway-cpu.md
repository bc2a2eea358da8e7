# The gateway's CPU time

## Problem

The target is 1.6 cores per 10 Gbps, from a roofline of 1.2. The first `full_gateway.toml` run used three cores for
1.7 Gbps. The target is still missed: see docs/benchmarks.md.

## The roofline on these machines

I sized the gateway from the design's stage costs, at one worker per 3.5 Gbps. With 1,000 sockets and keys and frames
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
- **Prefetching** gains about 9%. Apart from the cipher, no function of ours has over 1.3% of the samples.
- **`TCP_QUICKACK`** was a wrong guess. Acknowledgments inside `recv` take 10%, but the segment count was 3,354,000 with
  it and 3,352,000 without, so its row is noise. It is removed.
- **Huge pages** gained nothing that I could measure in two pairs of runs, and both had a worse p99. A first touch takes
  up to 7 ms.

## Profile

At six workers, before prefetching, as shares of the gateway's samples: `recv` 21% (copy 5%, acknowledgments 10%),
`sendmmsg` 18%, decryption 10%, checkpoints to desktops 7%, encryption 6%, `epoll` 3%, and about 23% spread over our own
code. On loopback, the sender also pays for the receiver's network stack.

## Not tried

- Running several shards on one thread at low load. At 1.5 Gbps, one worker moves 2.16 Gbps per core and seven 1.39.
- One ingest connection for many sessions, which the design rules out, and which would remove most of the 91,000 reads a
  second.
- Sending a cursor update in the same call as the session's next frame.
