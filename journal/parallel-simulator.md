# Simulating the fleet on many threads

## Problem

`full_fleet.toml` has 30,000 sessions for 20 s. One thread took 2.6 CPU-seconds for each second of 1,000 such sessions, so
about half an hour for the fleet. The target was 10 minutes and 48 GB with `check`, and equal tables with any thread count.

## One thread

The guess was that payloads, checksums, the cipher and the event queue would offer a factor of two. `perf` on 1,000 sessions
of 4.5 Mbps refuted it: AES-GCM 12%, copies 4%, the timer tree and packet heap 6%, and about 1% that may be the checksum.
Payload generation did not appear. The rest is flat, and is led by the first function that touches a session's state, which
suggests cache misses. The cipher stays, because its tags are what rejects a stale or misrouted datagram. So nothing was tuned.

One thing had to change. Each endpoint mapped a state file, and 60,000 mappings are close to Linux's default limit of 65,530.
A simulated process now has one anonymous mapping, which outlives its kills.

## Designs

Only the last was built.

| Design | Judgment |
| --- | --- |
| One thread for each gateway and its sessions | Sessions move, and an office's link serves several gateways. |
| Optimistic execution | The product's state cannot be rolled back. |
| All domains in one conservative step | It needs a minimum delay on every path. Desktops have none, and adding one would add to every frame delay. |
| Two phases in each step: sessions, then gateways | Packets to a gateway are exact with no delay. Those from a gateway wait for the next step, which an access link's delay hides. Only messages to desktops are late, by at most 0.5 ms. |

The phases also remove all locks: a flow's state is used by its two ends, which never run together. A gateway's domain owns
its uplink, and a session's domain its access link and TCP windows. Faults and the directory act between steps. Each gateway
domain has its own archive, because what a gateway read from a shared one would depend on the order of the threads.

Domains follow from the scenario alone, and a domain merges its packets by time and then by sender. That makes the tables
independent of the thread count. Under 500 sessions there is one domain and no step, so the fault search and 48-hour runs
pay nothing.

## Results

Single runs on 32-core AMD EPYC VMs with AVX-512.

| Build | `simulate` and `check` | Of that, `check` | CPU time | Peak memory |
| --- | --- | --- | --- | --- |
| Before the new rate controller and end-to-end sealing | 281 s | 50 s | 3,095 s | 15.4 GB |
| With both | 339 s | Not timed | 3,921 s | 22.3 GB |

Every promise held in both. In the second, the worst resume took 1.11 s, the gray gateway's 796 sessions resumed within 0.98 s, and
the largest share error was 5.2%.

The cores were idle for 60% of a sample during the storm. The likely cause is that a step waits for its slowest domain, and the
storm's gateway has three times the mean load. Longer steps or a domain for each worker would help, but the first delays desktops'
messages further, and workers share their gateway's scheduler. Neither was needed.
