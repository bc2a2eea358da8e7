# One scheduler thread, or shards that share virtual time

A central scheduler has an exact order, but hands each burst to another thread. Shards need no handover, but learn of each
other's flows only once per batch. `experiments/threading.cc` runs both on the product's `FlowScheduler` and
`SharedUplink`, with four threads that seal and send `full_gateway.toml`'s storm in real time. It has no ingest, feedback
or path pacing, and the receiver discards the datagrams.

One run of 5 s each, on an 8-core VM that other builds shared, at a load average near 30:

| Design | Cores | Wire Gbps | Light p50 / p99, ms | Worst 1 s share error |
| --- | --- | --- | --- | --- |
| Four shards | 1.35 | 9.33 | 0.24 / 5.2 | 7.9% |
| One scheduler and four senders | 1.43 | 9.45 | 0.32 / 5.9 | 9.1% |

On that machine, preemption probably sets the tails and the share errors, and one run cannot separate the designs. It shows
no gain from the exact order. The gateway keeps shards: a central scheduler would also need each flow's pacer and feedback
state from the thread that owns the session, which this experiment does not charge for.

## On a quiet machine

One run on a 32-core EPYC VM with no steal time. Both designs took 1.8 cores for 9.6 Gbps, with share errors of 7.5% and
7.3%. Light p99 was 0.53 ms with shards and 1.06 ms with the central scheduler, so shards stay.
