# Faults of a whole fleet, with real processes

`benchmarks/fleet_faults/fleet_faults.py` runs real gateways, three etcd members, PostgreSQL, and the library's sessions, many to a
thread. The kernel counts the dials, so refused and failed ones count too. **Every figure here is one run on a 32-core Xeon VM
that builds, simulations and tests shared,** mostly at a lower priority, with early versions of the dial budget unless a row says otherwise.

## Results

| Sessions, gateways, cores | Case | Result |
| --- | --- | --- |
| 300, 6, 6 | Login | Last picture after 0.08 s; 5.3 dials |
| | One silent death | Last resume 0.84 s; no other move |
| | Restart of all | 1.9 s; 6.3 dials |
| | A zone dies, and 36 sessions have no slot | 0.79 s; `fleet_full` 2.0 s; picture 3.6 s after its return |
| | Rolling restart | **22% from the mean count after 5 minutes;** no lost frame |
| | A full fleet at rest | No dial in 60 s. **Its logins took 6.1 dials** |
| 400, 8, 6 | Pause of 3 s, two runs | No move. **CPU time 1.3 and 1.8 times that at rest, from 5 s afterwards** |
| 1,000, 10, 6 | Pause of 3 s, four runs | **No recovery:** 1,000 to 3,000 dials a second |
| | The same with the total dial budget and the primary's grace, two runs | 6 and 3 moves. **Dials rise again 2 to 4 s after the pause, to 1,000 to 2,800 a second, and CPU time is over 2.7 times that at rest** |
| 6,000, 40, 32 | Login at 300 a second | Last picture after 0.13 s; 5.9 dials |
| | 8 silent deaths | Half resume in 0.77 s and 90% in 1.2 s. **6% take over 2 s, and some had not resumed after 10 s** |
| | Restart, zone and pause, after that | **No recovery** |
| 30,000, 40, 32 | Login at 500 a second, two runs | **Collapse at 24,000 and at 11,000 sessions.** Until then 5.9 dials, and a median of 0.16 s |
| 0, 40 and 150, 6 | At rest | 7.0 ms of CPU time a second and 19 threads for each gateway, at both sizes |
| 600, 150, 6 | Login | **Collapse** |

1,000 gateways were not run, and a shortage of CPU time was not measured.

## Where the time goes

In the first run of 30,000, while logins arrived at 500 a second:

| Sessions | Gateways' cores | Ends' cores | PostgreSQL and etcd | Dials a second |
| --- | --- | --- | --- | --- |
| 1,000 | 7.7 | 4.4 | 0.7 | 2,940 |
| 11,000 | 10.8 | 8.7 | 0.7 | 2,960 |
| 23,000 | 12.4 | 11.7 | 1.6 | 2,960 |
| After the collapse | 22 | 7.7 | 0.6 | 39,000 |

At about 13,000 sessions the machine's samples were 29% ends, 22% workers, 6% handshakes and listeners, 3% the ledger's mirror and
3% PostgreSQL. In the ends, 58% is the kernel and 16% OpenSSL. A fifth of the workers' samples are wake-ups and context switches.

The limit: a dial costs both sides together roughly 1.3 ms on this machine, so the 120,000 connections of a restart need
156 CPU seconds, or 5 s of all cores. By the table, 30,000 sessions leave about a quarter of them. So the 10 s target needs a quieter
or a faster machine, whatever the dial budget.

## Why it collapses

Both runs of 30,000, and two of 3,000 on 6 cores, began to fail in the interval of the first `gateway_degraded` moves. The ends'
threads then saturate, and read answers seconds late. Each end keeps dialling about once a second, so the overload lasts.
From the code, not from a trace: dials that follow a referral, a retry time or the desktop's choice are outside the back-off.

A thread of the rig stands for hundreds of hosts, so real ends would not slow each other. How much of the collapse is the rig's is not known.

| Tried | Result |
| --- | --- |
| The loop of the ends reads a backlog of input before it fires timers | The ends were 0.3 s late in place of 2 s for the first 14 s of an overload. It still collapsed. Kept. |
| The ends at a higher priority than the gateways | No rescue at 3,000 sessions. Dropped. |
| That, and a handshake budget of 0.2 cores for each gateway | The budget held, and half of the dials were refused. But a refusal costs the end 42% of a handshake. This is the run that collapsed at 11,000. Dropped. |

A gateway with few sessions probes each one 36 times a second, to have enough samples of its health. That is why 1,000 sessions
already take 7.7 cores, and 600 on 150 gateways 4.7. 10,000 sessions on 1,000 gateways would not fit 32 cores.

## On a quiet machine, beside the previous dialling

A dedicated 32-core EPYC VM ran 439af65c and 9031a78d alternately with the same rig: `--session-count 6000 --gateway-count 40
--login-duration-s 20 --cases login silent restart pause`. The faults follow each other on one fleet, and the commits differ in more than dialling.

| Figure | Previous, three runs | With the budget, three runs |
| --- | --- | --- |
| Last login's picture, s | 0.10, 1.43, 1.43 | 0.09, 0.10, 0.10 |
| Silent deaths: sessions over 2 s, of 1,213 | 0, 0, 1 | 14, 6, 0 |
| The last of them, s | 1.75, 1.40, over 10 | over 10, 7.47, 1.45 |
| Other sessions that moved | 0, 0, 2 | 144, 0, 0 |
| Restart: median, s | all over 30 | 20.8, 8.7, 7.1 |
| The last, s | all over 30 | over 30, 16.3, 12.1 |
| Dials for each session | 192, 200, 202 | 32.6, 16.3, 14.3 |
| Pause: sessions that moved | Still collapsed from the restart | 414, 288, 236 |
| Gateway cores before; 5 to 11 s after | | 6.2; 19 |
| Time that the virtual cores waited for their host, s | 28.9, 2.8, 3.1 | 22.9, 10.9, 3.3 |

The budget turns a lasting collapse after a restart into a slow recovery. Silent deaths may have become worse: the misses follow the host's
wait, but the previous dialling had none in its own worst run. The rig's end threads were up to 5.4 s late, and their part is not separated.
The benchmark prints "met" for a pause of a fleet that is already collapsed, because it compares with the CPU time just before.
