# Batching at the desktops when the workers lack CPU time

## Problem

The [previous design](cpu-limit.md) let heavy frames wait in the sockets, because waiting made reads cheaper. Weights do not apply
there, and requested keyframes were read first, so on two cores storm users got 15 Mbps and designers of weight 2 got 2 Mbps.
`fair_share` broke in 9 of 9 runs on four, three and two cores.

## Result

**A moderate shortage is now fair. A deep one is not: `fair_share` still breaks while the capacity falls.**

Real runs of `full_gateway.toml` for 9 s, mostly two at a time on a 32-core EPYC VM of family 26, where even an unconfined gateway
had a light p99 of 5 to 6 ms. Rates are those of the storm. The VMs differed by a factor of about two in speed, and a VM's speed
changed within a run. The whole range from 2 to 9.6 Gbps is only about a third of the CPU time, so results vary as much.

| VM | Cores | Runs that kept every promise | Wire Gbps | Worst share error | Light p99, ms |
| --- | --- | --- | --- | --- | --- |
| Steal under 1.3% | 4 | 1 of 1 | 9.6 | 6.1% | 8.7 |
| | 4, one with a busy loop | 2 of 2 | 9.6 | 5.5, 5.8% | 8.7, 9.9 |
| | 3, with 3, 6 or 8 workers | 5 of 5 | 7.8 to 9.6 | 4.5 to 8.1% | 5.5 to 12.5 |
| | 2 | 0 of 2 | 2.1, and 1.2 under the profiler | 56, 80%, in 0.5 and 18% of the windows | 50, infinite |
| | 2, previous design | 0 of 1 | About 4 | 592%, in 99% of the windows | 35 |
| Steal 0.4 to 8%, final design | 4 | 1 of 1 | 9.6 | 6.5% | 4.9 |
| | 4, one with a busy loop | 0 of 1 | 5.3 | 76%, in 2% of the windows | 26 |
| | 3 | 0 of 2 | 7.0, 7.7 | 21, 17%, in 2% of the windows | 14, 15 |
| | 2 | 0 of 1 | 1.1 | 113%, in 5% of the windows | Infinite |

The first VM ran the design before the last three rows of the next table. On the fastest VM, two cores carried 80% of the
scenario at its full 7.7 Gbps, with hardly any batching. In a deep shortage the gateway now sends fewer bytes than before, because
it serves the small frames that it used to let expire, so bytes for each CPU-second still fall.

## Each change

Simulated figures are of a scaled `full_gateway.toml` with scaled costs. They assumed that an operation costs half within 2 ms of
another on the same flow. I never measured that factor, and it rewards batching, so it is not in the simulator.

| Change | Evidence |
| --- | --- |
| Desktops batch heavy flows' frames. The gateway could delay its reads instead, but cursors and heartbeats would wait with them. | Real, three cores: 2.9 to 3.3 Gbps per core, against 2.7 to 2.9 unbatched on four, and 2.95 in one run of the previous design on three. Not isolated. |
| The limit follows the part of the time with work left over, not the sockets' delay. | With the next row, the mean input delay on two cores fell from over 100 ms to under 5 ms. |
| Unread input holds virtual time back on every worker. | Real, two cores, without it and with a looser lead between workers: 233% of error, in 25% of the windows. |
| Turns of 28 ms at the share, not 13. | Simulated at 40 ms: 13% more throughput in a slight shortage, 55% in a deep one. |
| More credit for a flow that waits for a requested frame. | Simulated: 3,005 broken windows fell to 314. |
| First grants wait for a burst of handshakes to end, and fixed encoders start first. | Real: every failure on three and four cores had been in the first 1.5 s, where handshakes took 44% of two cores. On two cores, sessions without any frame fell from 143 to 183 to none on that VM. |
| Light flows are batched last. | Real, two slow cores, without it: 0.2 Gbps and 2 to 7 fps, against 1.0 Gbps and 37 to 53 fps. |
| An adaptive flow's bucket holds one batch, and light cursors travel with frames sooner. | Simulated: 26 to 31% more throughput. It may add to the share error while the capacity falls. |
| The rate stays at 12 Mbps a flow where fixed encoders are the majority. | Real, 1,000 such sessions: on three cores 0 fps rose to 60, and on two 0 to 50. |

## What failed

- **Removing the floor for fixed encoders.** One dip of the rate shed their deltas, and their 300 KB keyframes never fitted again.
- **A floor of 1 Mbps a flow.** Light flows' large frames then expired.
- **Cutting the limit sooner or by larger steps**, a lower target saturation, more credit, smaller quanta, and slower virtual time
  without a backlog. None lowered the error consistently in about 200 simulations.
- **No tag offset for speculative frames.** It broke fewer simulated windows, but two of eight real runs had a surplus of 10.3 and 10.4%.
- **Holding an overloaded flow's deltas at the desktop too.** It gained 0 to 9% of simulated throughput, and no fairness.
- I first took the collapse on two cores for sibling hyperthreads. Two busy loops ran as fast there as on distant cores.

## Open

- A flow's lead and credit are sized for the share before a fall, so they exceed 10% of the share after it.
- A keyframe that cannot finish at the flow's share is still read whole. Reading it in parts needs a path that sends partial frames.
- Under 11 Mbps a flow, a fixed keyframe of 300 KB cannot both arrive in time and keep to the share.

## The simulator's costs

They add up to about 3.5 cores for `full_gateway.toml`. Unbatched real runs took 3.4 to 3.6 on the slower VMs, so I kept them. A
handshake now costs its worker 150 µs. A real one took about 500 µs, on a thread of its own that competes with all workers.
