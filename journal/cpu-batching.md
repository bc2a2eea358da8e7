# Batching at the desktops when the workers lack CPU time

[cpu-shortage.md](cpu-shortage.md) replaces the controller described here.

## Problem

The [previous design](cpu-limit.md) let heavy frames wait in the sockets, because waiting made reads cheaper. Weights do not apply
there, and requested keyframes were read first, so on two cores storm users got 15 Mbps and designers of weight 2 got 2 Mbps.
`fair_share` broke in 9 of 9 runs on four, three and two cores.

## Result

**`fair_share` still breaks: in 5 of 9 [final runs](#final-measurements) on four, three and two cores, and always on two.**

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

## Final measurements

95c1546 alternating with 350dc1b, three runs of the whole scenarios on a 32-core EPYC VM that ran nothing else. Steal time was
under 1% unless stated. The rig's own gain, measured earlier as 13%, is not taken out, and it explains the whole gain per core.

| Measure | 350dc1b | 95c1546 | Target |
| --- | --- | --- | --- |
| `full_gateway.toml`, Gbps per core | 1.94 at 8% steal, 2.24, 2.17 | 2.28, 2.42, 2.51 | Twice |
| Its light p99, ms | 5.32, 2.46, 2.57 | 2.64, 2.50, 2.60 | 2.5 |
| Its light p99.9, ms | 10.03, 8.29, 8.23 | 8.26, 8.03, 8.45 | 8.5 |
| Its shown payload, % | 87.4, 87.7, 87.6 | 87.4, 87.5, 87.5 | 87 |
| Its share error, % | 6.6, 5.7, 6.5 | 6.4, 8.6, 7.3 | 5 |
| `storm.toml`, share error, % | | 3.1, 2.4, 2.2 | 5 |
| Its light p99, ms | | 1.60, 1.53, 1.63 | |
| `idle.toml`, cores | 1.84, 1.74, 1.76 | 1.74, 1.72, 1.64 | 0.9 |
| `static_screens.toml`, cores | | 0.220, 0.200, 0.206 | 0.2 |
| Payload per core over the TLS proxy's, 100 sessions | | 1.10, 1.49, 1.18 at 2% steal | 1.5 |
| The same with 1,000 | | 1.18, 1.14, **collapsed to 4 Mbps at 37% steal** | 1.5 |
| `shift_start.toml`, admission, ms | | 1,536, 1,320, 1,437 | |

| Cores | Wire Gbps | Light p99, ms | Share error, % | Windows that broke `fair_share` |
| --- | --- | --- | --- | --- |
| 4 | 9.60, 9.60, 9.60 | 3.7, 2.9, 4.3 | 8.5, 5.1, 12.5 | 0, 0, 15 |
| 4, one with a busy loop | 9.51, 9.59, 9.49 | 7.4, 4.9, 7.3 | 7.1, 9.8, 7.9 | 0, 0, 0 |
| 3 | 8.95, 9.45, 9.56 | 6.2, 4.2, 4.4 | 13.7, 5.5, 5.0 | 193, 0, 0 |
| 2 | 2.68, 3.28, 6.08 | 43, 50, 5.0 | 54, 31, 64 | 15,100, 7,362, 157 |

No other clause broke in these. Admission took 753 to 777 ms before. I suspect that the delay of first grants also applies on
a gateway with spare cores, because one stall during the burst starts it.
