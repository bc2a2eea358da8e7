# The test rig: relay and runner

The relay sits inside every measured frame delay, and its count is what the ledger is held against. It has to be
punctual, exact and cheap. Unless stated, figures are single runs on the 8-core VM while compilers shared it (load
average 10 to 20), so they compare options and are no benchmark.

## Sockets and threads

| Question | Rejected | Chosen |
| --- | --- | --- |
| Sockets toward a gateway | One per session: no batching | A few per thread. The cleartext session id separates sessions, and a redial or rebinding moves to the next socket. |
| Which thread gets a datagram | One reader that hands over: a wake-up and a cross-core copy each | A classic BPF program on the `SO_REUSEPORT` group maps session id to link to thread. It needs no root. |
| One uplink queue for several threads | A shared busy-until time: a thread that reads late finds the idle time gone, and invents delay or drops | A list of idle intervals, which a late report can still use |
| Desktop TCP under a fault | `splice`: a second path around the model | The same model as all other streams. |
| Faults in the network | A control channel from the runner | The model reads the scenario and applies them by time, as in the simulator |

These were decided by reasoning. Only the chosen ones were built.

## Wake-ups cost more than bytes

The first guess was 0.3 core for `storm.toml` (0.9 Gbps). It took 0.77, and `perf` showed a flat profile. A loop timed
with the thread's CPU clock explained it:

| Operation | CPU time |
| --- | --- |
| Send and receive 100 bytes on loopback | 6.7 µs |
| The same for 10 segments, 14,720 bytes | 8.0 µs |
| Sleep for 100 µs | 27 to 31 µs |

| Relay, over 8 s of `storm.toml` | Cores | Mean lateness of a round's oldest packet |
| --- | --- | --- |
| 2 threads, waits of at least 50 µs (four runs) | 0.68 to 0.78 | 85 to 133 µs |
| 2 threads, 150 µs | 0.69 | 110 µs |
| 1 thread, 150 µs | 0.45 | 165 µs |

The longer wait gained nothing by itself here. The saving came from the thread count, at the price of lateness, so the
runner keeps two threads at this load. Wake-ups amortize with load: 300 video sessions at 3.3 Gbps took 1.0 core on 3
threads, with 177 µs of lateness and no overflow.

Processes were first sized by sessions and bytes. `restart.toml` then got 4 desktop and 4 client processes on 32 cores,
each 65% busy. The estimate now charges 40 µs for each frame or message.

A late relay delivers chunks closer together than the link sent them, which looks like a faster link. Keeping their
spacing was rejected: on a saturated link each late wake-up would then cost capacity for good.

## Fitting 8 cores and 2 cores

`restart.toml` collapsed on 8 cores, with the relay late for 93% of the run. Its silent kill sent every frame through
the relay over TCP, which took three quarters of the relay's time. Level-triggered epoll gave a UDP socket, which
serves hundreds of sessions, the same turn as one TCP connection. UDP starved, and clients fell back to the tunnel.

Figures below are from 8-core cluster VMs, whose speed varied widely from host to host and from run to run. Only
figures from the same host compare.

| Change | Result | Kept |
| --- | --- | --- |
| The runner holds and filters a killed gateway's sockets; UDP sockets are drained; a late relay joins due chunks. Not timed separately. | 5 of 6 runs on two hosts passed, at 5.6 to 6.6 cores. Slower hosts stayed invalid. | Yes |
| Wake interval 600 µs for 200 (relay: 400 for 150), 750 light sessions | Rig: 2.35 for 3.06 cores, and 2.73 for 3.22. Median delay 0.4 to 0.6 ms longer. | On a full host |
| 1.5 ms, `restart.toml` | Under 1% smooth seconds for 31 to 37%. The capacity estimate halves. | No; the relay's is at most 250 µs |
| Relay 50 µs for 150, `storm.toml` on 8 cores | Median 0.74 for 0.78 ms, the same p99, 0.08 core more | With few threads |
| 250 µs for 50, `full_gateway.toml` on 32 cores, six pairs | Light p99 2.4 to 3.0 ms for 2.5 to 3.4, and a quarter less CPU time in the rig | 30 µs for each thread |
| Shared processes with the longer interval, `storm.toml` on 2 cores | Rig: 0.97 for 1.36 cores | On a full host |
| Prefetching each endpoint's session state and keys | 2 to 5% in desktops and clients | No: it touched 14 files |
| Transparent huge pages | None | No |
| A client process pinned beside its relay thread | 15% in clients; 2 of 6 runs passed | No: unsafe on a shared host |
| `SCHED_BATCH` for endpoints | No clear effect | No |

My first guess was to give the gateway priority. It helps `storm.toml` on 2 cores, but on 8 it makes the relay late,
and a late relay looks like a slow link: estimates fall, and keyframes expire and are requested again. A late client
harms nothing, because it reports the kernel's timestamps. Six hosts ran each variant of `restart.toml` once:

| Nice values of gateway, client and desktop | Passed | Smooth seconds | Worst resume |
| --- | --- | --- | --- |
| 0, 0, 0 | 2 | 17 to 72% | never |
| 5, 8, 10 | 0 | 37 to 64% | 7.6 s |
| 10, 10, 10, and a 200 µs time slice for the relay | 1 | 40 to 73% | 3.1 s |
| **10, 12, 15, and that slice** | 4 | 43 to 78% | 3.4 s |

What remains is flat: about 20 µs a frame in each role, over half of it in the kernel. A loopback send costs 7 to 11 µs
with 1,000 sockets. `stall.toml` uses 7.3 of 8 cores with 28% smooth seconds (0.1% before), so it does not fit.

Without GRO, the relay forwarded each datagram by itself and collapsed at 1.4 Gbps. The segments of one send share a
kernel timestamp, by which it now joins them again.

## Fitting 8 cores, second attempt

In `stall.toml`, the gateway took 2.8 cores, the relay 2.5, desktops 1.3 and clients 1.0. Send calls were 68% of the relay's
time, at about 7 µs each, and it divided most bursts into two chunks. Payload generation and checksums were under 3% of the
endpoints' time, encryption 11 to 13%, and the kernel's zeroing of pages 9% of each sender's.

A trial with a wake interval of 2 ms collapsed on a host that was 25% idle. **The endpoint loop slept after each 250 µs slice of
input, even with sockets unread.** At 600 µs, that capped a process's input at about 40% of a core. Its timers were on time,
so it recorded no lateness. This probably also explains the 1.5 ms row above, which I had blamed on the capacity estimator. The
wait of a datagram in a client's socket now counts as lateness.

| Change | Result | Kept |
| --- | --- | --- |
| Chunks of 4 ms for 1 ms, `stall.toml`, one host | Relay: 1.72 for 2.34 cores | Above 500 Mbps for each core |
| The same, `restart.toml`, two hosts | 1.30 for 1.32, and 1.36 for 1.57 | No |
| The loop reads its whole backlog; memory is prefaulted (cold-memory.md) | `restart.toml` passed 9 of 10 runs over five variants, against 0 of 9 | Yes |
| Wake interval 1.5 ms, and 0.5 ms in the relay, `restart.toml` | Rig: 3.29 for 3.64 cores, and 3.57 for 3.84. Median delay 0.9 ms longer. | No |
| Two endpoint processes for three, `stall.toml` | The best run on one host, and a collapse on nine | No |
| Four clients, each pinned beside a relay thread | More smooth seconds on 6 of 8 hosts, with no pass. A fleet run collapsed. | No |
| Equal nice values, or smaller differences, `stall.toml` | One of six hosts passed in each variant. Equal values collapsed on five. | No |
| The longer intervals again, alternately on 12 hosts | `restart.toml` passed on 9 for 8, and `stall.toml` on 5 for 4 | No |

**Neither scenario fits every 8-core host.** The same work takes 6.2 cores on one host and over 7.5 on another. The profile that
remains is flat: besides encryption and the kernel's copies, no function takes over 8% of a role's time.

Longer chunks deliver a burst's last datagram at the same time, so they change no frame's delay, but they do change the
estimator's input. In a simulated `storm.toml`, estimates fell by up to 12%, which makes `pacing_rate` easier to pass, and idle
sessions' overhead rose from 28 to 45%. `access_links.toml` and 299 of 300 seeds of the fault search passed. `check` prints
whether a run used them.

## Blaming the host

On 2 cores, `storm.toml` broke `fair_share` with exit code 1 while the cores were 92% busy and no process was 20 ms late.
A host with 13% steal time did the same. The runner now records idle and steal time. The limits of 15% are a judgment:
with about 22% idle, 2 of 18 such runs still broke the clause with exit code 1, both without the final nice values.

At first, a shortage on any host excused a failure anywhere, and a long one excused it at any time. That hid a real share error
in the fleet. Now only the case's own processes and hosts count, during the case and the 2 s before it. The first small fleet run
after that change broke `fair_share`, and the simulator then reproduced the fault.

## Stalls while sessions start

Starting 1,000 sessions stalled the nodes. One cause: in a process with threads, each doubling of the descriptor table
waits for an RCU grace period. A loop of `dup` calls blocked for 14 to 32 ms at each of 256, 512 and so on to 8,192.
Every node now grows its table at start-up. The relay also admits one new connection per cycle. Neither change was
timed by itself in a full run.

A wrong guess: a stream's bytes entered the model at their kernel timestamp, like datagrams. Bytes that had waited for
the modelled handshake were then overdue at once, and counted as lateness of the rig. They now enter when read.

## Time 0 and clean-up

A start time passed on the command line needs a margin that suits both one gateway and a thousand. The runner instead
publishes it in a file once every node is ready.

`PR_SET_PDEATHSIG` ends the children of a killed runner, but the ledger's shared memory outlives a gateway by design.
A forked process in its own session waits for the last node to die and releases it. PostgreSQL gets SIGQUIT, since
SIGKILL would leave its System V segment behind.

1,000 gateways on real etcd, with 100 sessions, ran on the 8 cores: 77 s in all for a 9 s scenario. After a silent kill,
the worst of 50 sessions resumed in 814 ms, against 695 ms with 100 gateways.

## Several hosts

The hosts' network carries a few hundred Mbit/s of MTU-sized UDP per core, and TCP much faster. `fleet.toml` offers
about 60 Gbps.

| Option | Traffic that crosses the network, estimated |
| --- | --- |
| Desktops, gateways and clients on separate hosts | All of it, twice: over 1.4 Gbps of UDP from each gateway |
| Sessions beside their first gateway, plain UDP otherwise | After a kill, 750 sessions bring 1.4 Gbps of UDP into one host |
| **The same, with the relays joined by TCP** | The same bytes, in batches every 2 ms |

A packet carries its timestamp across, and its access link is modelled on the receiving host. So the link's delay hides
the trip, and a shared office link stays one queue whichever gateways serve it.

Wall clocks there agree only within tens of milliseconds, so a common start time on the command line was dropped. The
hosts measure their offsets from host 0 instead. With four parts on loopback, 80 sessions and two gateways killed at
once, all five promises held, the worst resume was 781 ms, and the clock error bound was 0.04 ms.

## Open

With 1,000 sessions, 8 gateways and a silent kill on 8 saturated cores, most sessions did not resume in the remaining 2 s,
and two of five runs broke `ledger_delivery` with exit code 1. In another, the ledger had 275 datagrams as `network_loss`
and the relay had dropped 106. [Ledger storage](ledger-storage.md) has the cause.
