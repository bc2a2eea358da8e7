# The order of service

## Problem

A 1 KB frame must not wait for 200 flows with 300 KB each, and those flows must still get equal shares over any second.

## The initial design's model

An event model chose the starting order: 1,000 flows, 9.5 Gbps, 200 of them flooding, no loss, one seed. It is not the
product.

| Order | Light p50 / p99, ms | Designer and video p90, ms | Worst 1 s share error |
| --- | --- | --- | --- |
| Per-flow pacers into a FIFO | 222 / expired | expired | 1.9% |
| DRR | 3.3 / 5.1 | expired | 2.3% |
| DRR, new flows first | 0.12 / 1.03 | 184 | 2.7% |
| Virtual time += bytes / backlogged flows | 0.44 / 4.4 | 99 | 2.4% |
| Smallest start, frame finish, 48 KB ahead | 0.10 / 0.96 | 89 | 2.5% |
| The same, 330 KB ahead | 0.10 / 0.94 | 29 | 13.5% |

A second model added debt, shedding, grants and rate targets.

| Question | Rejected | Chosen |
| --- | --- | --- |
| Worst resume in `restart.toml` | Four grants at a time: 17 s. 64: 2.01 s | Paced by bytes: 1.27 s |
| A storming user's cursor, p99 | First within its flow: 19 ms | First gateway-wide: 0.9 ms |
| Share spread in `weighted.toml` | Always 48 KB ahead: 5.9% | Also capped at 20 ms: 4.1% |
| Debt in `stall.toml` | Forgotten: 1.1% lost. Dumped: 8.3% | Repaid at 1.04 ×: 0.02% |

## In the product

`vuora simulate storm.toml` with each value of `scheduler`, seed 1. Delays include the access link's serialization.

| Scheduler | Agents p50 / p99, ms | Idle p99 | Designers p99 | Video p99 | Share error | Expired | Share error in `weighted.toml` |
| --- | --- | --- | --- | --- | --- | --- | --- |
| `fair` | 0.31 / 1.22 | 0.73 | 3.72 | 3.91 | 2.5% | 4 | 6.0% |
| `drr`, new flows first | 0.74 / 4.90 | 4.04 | 7.35 | 7.03 | 36% | 142 | 13.0% |
| `fifo` | 227 / never | never | never | never | 160% | 3,526 | 126% |

The model put DRR's light delay level with fair queuing, and the product does not. Every video frame makes its flow
"new", so a light frame waits behind 20 to 30 KB turns. DRR's share error is not a fair comparison: our DRR gives no
credit for shedding or for a path-held turn, and was not tuned.

## Departures from the initial design

- **One heap.** The initial design's virtual time is the smallest start tag, which needs a second heap. The smallest finish tag
  less the lookahead is a lower bound of it, errs in favour of light flows, and is one number for shards to share. I
  did not build the two-heap form.
- **Credit while shedding.** Promise 3 counts a flow as backlogged whatever is shed, so the gap until its next keyframe
  must be made up. With 2.5 lookaheads of credit, one real storm run was 10.6% over the share. It is now 2.
- **A soft gate between shards.** At first a shard stopped when it led by an eighth of a lookahead, so one preempted
  thread idled the uplink. Three real `full_gateway.toml` runs then reached 84 to 93% of the uplink. Now a leading shard
  only needs a higher balance, and the next four runs reached 96.0%. They were shorter and on another host, so not all
  of that gain is proven to be this change's.
- **A short queue for flows that keep being shed.** Filling the queue to the deadline made such a flow's picture always
  older than 150 ms.

| Queue limit, simulated `weighted.toml` | Smooth seconds, all sessions | Greedy p50, ms | Shown payload | Share spread |
| --- | --- | --- | --- | --- |
| The deadline less 45 ms | 52.6% | 156 | 88.3% | 2.7% |
| 140 ms less the keyframe's time, from capture | 87.5% | 91 | 88.4% | 5.1% |
| The same, from arrival (chosen) | 85.8% | about 90 | 88.3% | 3.1% |

Counting from capture was my first guess. After a stall it shed frames that were merely late, and the queue ran empty.

## Who may use the lookahead

At first every frame could use it, so each backlogged flow swung 48 KB around its share. Now it applies to a flow's whole
backlog, and an idle flow keeps one lookahead of credit. Simulated, both changes together:

| Figure | Before | After |
| --- | --- | --- |
| `storm.toml`: share error | 4.6% | 2.2% |
| `storm.toml`: light p99 / p99.9 | 1.20 / 18.7 ms | 1.16 / 7.7 ms |
| `peers_storm.toml`: spread | 2.0% | 0.3% after the first second; up to 2.0% in it |

Two guesses failed. A lookahead that followed the momentary service rate gave a frame's priority to whichever arrived first:
beside an audio flood, a good session's p99 went from under 8 ms to 11.5 ms. Only the credit follows that rate now. And doubling
a small frame's advance let 20 KB frames overdraw the pacer fully, which raised light p99 to 1.38 ms. The overdraft now goes by
the square of the advance.

## The floor of light delay

Mean parts of the delay of `light_agents` frames near their p99, in ms, one run each:

| Run | p99 | Capture to enqueue | Scheduler and path pacer | Access link's serialization | The rest, after the first send |
| --- | --- | --- | --- | --- | --- |
| `storm.toml`, simulated | 1.17 | 0 | 0.04 | 0.90 | 0.28 |
| `storm.toml`, real | 2.45 | 0.56 | 0.12 | 0.48 | 1.37 |
| `full_gateway.toml`, real | 4.25 | 1.58 | 0.15 | 0.22 | 2.39 |

The simulator's rest is the turn that is already on the uplink. Halving the turn would gain about 0.1 ms and double the send
calls, so I did not. The real runs add the wake-ups of four processes. At p99.9, serialization alone is 6.4 ms.

[overloaded-flows.md](overloaded-flows.md) has the shares of flows that are shed.

## The rules together

- A flow's start tag is the service that it has had per unit of weight, and virtual time is the smallest tag. A flow whose
  backlog is under one lookahead goes earlier by twice the difference.
- A flow keeps one lookahead of credit while it is idle or its path holds it, and two while it is being shed. Credit never
  puts a flow before a small frame.
- A flow whose path is under 1.6 times its share cannot make up for a late turn, so each of its bursts ranks as a frame.
- An earlier tag may overdraw the shared pacer by 0.5 ms, and a worker that leads another needs a positive balance. So
  priority holds across workers without waking their threads.
