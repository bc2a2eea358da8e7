# The simulator and the scripted workload

## Problem

Timing logic cannot be tested with real clocks on a busy machine, and a fault that needs three events within 100 ms
cannot be repeated with real processes. The simulator has to run the product's own logic, repeat exactly, and carry
25 GB of frames in `stall.toml`.

## Decisions

| Question | Chosen | Rejected, and why |
| --- | --- | --- |
| Where the scripted users live | Decorators over the sans-I/O sessions, so real and simulated runs share them | A simulator-only encoder: its tables would not be comparable with a real run's |
| Different bytes in each frame | A moving window over one random block, with 8 bytes written per frame | Generating each frame: one more pass over 10 Gbps. Stamping a fixed block: a fragment from the wrong frame would keep the checksum. |
| Rate control | Proportional scaling on a 250 ms mean, plus a 100 ms buffer | The buffer alone: every frame of a limited session gets the same size, which flatters delay. Scaling alone: no limit on one large frame. |
| Stream encryption | Left out; the TLS and record tests cover it | Two more AEAD passes. The two datagram passes are 19% of `stall.toml`'s CPU time. |
| Clock drift | In the workload, between the driver's clock and the session | In the driver: the records would drift too |
| Shards | 2 by default | The gateway's own choice depends on the machine's cores, so a seed would not repeat elsewhere. |

The rejected options were reasoned about, not built.

## Speed

These are single runs on a shared 8-core VM that was compiling at the same time, so they are upper bounds.

- The first `storm.toml` took 17 CPU-seconds. The guess had been that encryption would dominate. `perf` put 59% in
  `BufferPool::copy_bytes` and 8% in AES-GCM: GCC 12 compiles `std::ranges::copy` from a span of const bytes to a byte
  loop. The relay and the stream reader had the same call. `std::copy_n` on pointers is a `memmove`.
- `stall.toml` then took 80 CPU-seconds with a flat profile: copies 12%, AES-GCM 19%, nothing else over 4%. Passing
  buffers through the link model without copying could save at most the 12%, so it was not built.
- The 48-hour test first took 61 s and wrote 17 million `uplink` rows, which the checker loaded. Thinning that table to
  100,000 rows left 166 MB resident. The time saved went into 350 KB frames, so that the 32-bit wire offset wraps: 40
  CPU-seconds in all. Key updates came every 2^24 datagrams, which the test never reached; they now come every 2^20.
