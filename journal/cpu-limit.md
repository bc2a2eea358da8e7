# Fairness when the workers lack CPU time

[cpu-batching.md](cpu-batching.md) replaces the design chosen here.

## Problem

Pinned to three cores, `full_gateway.toml` had a light p99 of 14 to 19 ms and share errors of 200%. Frames queued in the ingest
sockets, where neither weights nor priorities apply.

## Designs

Real runs of 9 s on 32-core EPYC VMs, one each. Rows between two rules shared a VM. The second and third had 13 to 15% of steal time.

| Design | Cores | Wire Gbps | Light p99, ms | Windows off by over 10% |
| --- | --- | --- | --- | --- |
| One read queue, no limit | 3 | 8.2 | 36 | 96% |
| A: lower the rate until each worker has no work left for 30% of its time | 4 | 4.5 | 7.1 | 22% |
| A | 3 | 2.9 | 33 | 92% |
| --- | | | | |
| Light streams in their own read queue, no limit | 3 | 9.6 | 4.0 | 21% |
| B: the same, and lower the rate while reads are over 12 ms late | 3 | 3.2 | 3.9 | 75% |
| B, at 30 ms | 3 | 7.5 | 2.9 | 63% |
| --- | | | | |
| No limit | 3 | 9.6 | 3.9 | 63% |
| C: steer the expected wait of heavy streams to 40 ms | 3 | 5.5 | 4.5 | 14% |
| C, at 80 ms | 3 | 9.3 | 3.3 | 4% |
| C at 40 ms, with six workers on three threads | 3 | 8.5 | 3.8 | 4% |
| C at 40 ms | 2 | 3.0 | 4.3 | 45% |

I had assumed that CPU time falls with the byte rate. It hardly does: an encoder at a third of its rate still sends 60 frames a second,
and each costs a read, a send and feedback. So a limit that seeks idle time dives to its floor. What lowers the cost is waiting, because
a read then returns several frames. The light flows' gain comes from their own read queue alone, and the limit only keeps the wait bounded.

This replaces the long send slices of [cpu-overload.md](cpu-overload.md), which delayed light frames too. Sending now takes slices
only from the heavy streams.

Three cores are at the edge, where single runs decide nothing. On a VM without steal time, 80 ms gave 6.0 Gbps with 39% of the windows
off, and 50 ms gave 9.1 Gbps with 0.8%. The simulator settled it: with five unequal workers on two cores, the worst share error was
15.1% at 80 ms, 10.1% at 55 ms and 8.8% at 40 ms, and 8.1% with the delay's trend counted twice as far ahead. I chose 45 ms and that trend.

## With cheaper messages

After the gateway's cost had fallen, on a faster VM without steal time, one run each:

| Cores | Variant | Wire Gbps | Light p99, ms | Worst share error |
| --- | --- | --- | --- | --- |
| No limit | | 9.6 | 2.1 | 6.8% |
| No limit | Four quanta of credit for a late read | 9.6 | 2.0 | 4.8% |
| 3 | | 9.6 | 4.6 | 12.5% |
| 3 | A floor of 7 Mbps for each flow, not 3 | 9.1 | 4.4 | 28% |
| 2 | | 9.5 | 3.9 | 15.5% |
| 2 | Lower floors, which it never reached | 9.6 | 2.1 | 10.5% |
| 2 | Read slices of 4 MB | 9.1 | 7.8 | 48% |
| 2 | Sending may take 30 slices, not 3 | 8.3 | 2.8 | 75% |

The fifth and sixth rows differ only by noise, so the second is no proof either, and that credit failed more simulated runs.

With 1,000 fixed encoders on saturated workers, one benchmark showed almost no frames. I suspect that the limit left a share too low
for any keyframe, so its floor is now 12 Mbps for such a flow. A similar run on three cores did not collapse with either floor.

## Open

- No design kept every share within 10% on three cores or fewer, or on four with a busy loop on one.
- On two cores of the slower VMs, the messages alone exceed the CPU time, and heavy frames expire in the sockets. Only fewer frames or sessions, or cheaper
  messages, can help there. Bytes per CPU-second fall to about half.

## The simulator's costs

A stream read costs 8 µs, a stream write 10, a burst 9, a received datagram 4, and a byte 0.5 ns in each direction. I chose them
to match a bare relay's 6 to 8 µs for a small send, and the 1.6 and 3.6 cores that `idle.toml` and `full_gateway.toml` needed on
nearly saturated workers.
