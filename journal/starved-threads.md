# A thread that is preempted inside a worker

## Problem

Any thread runs a worker that is overdue, but not one that another thread is running. In a TSan build, a thread with 6% of a
core was preempted inside its worker nearly all the time, and took the same worker again as soon as it had released it. That
worker's three sessions showed no frame, while the other threads were mostly idle.

## Options

| Option | Assessment |
| --- | --- |
| Interrupt the preempted thread's iteration | The shard's state is inconsistent within one. |
| Give up the workers for a fixed time, with back-off | One false alarm halves a gateway of two cores for that time, and each return freezes a worker again. |
| **Give them up until a probe succeeds** | A false alarm costs 8 ms of one thread, and a starved thread never holds a worker again. |

The probes of a gateway back off to one in 4 s, because they took [a sixth of a saturated machine](fleet-overload.md).

A thread is starved when it was preempted, and got under a quarter of at least 20 ms that it spent in workers. The count of
involuntary context switches tells that from a stop of the whole process, after which every thread is needed at once.

Under TSan on a VM, the test then passed 15 of 15 runs on 8, 4 and 2 cores, with at least 360 frames in every light session.
Before, one worker's sessions showed none in 6 of 6 runs on a loaded machine.

A thread that waits for its core outside the workers is [detected separately](bugs/late-waking-thread-keeps-workers.md).

## What failed

I tried to provoke the defect in a release build with `SCHED_IDLE`, which leaves the thread 0.3% of its core. The old code
still showed at least 103 of the last 120 frames in three runs: its iterations take microseconds, so the thread waits
for its core outside them, where the takeover works. Only the sanitizer builds of the process test see the defect.

## The back-off kept healthy threads suspended

The back-off of the probes doubled after a success too. A stop of the whole process does raise false alarms, because the threads preempt
each other as they resume. So after each 40 ms stall of `stall.toml`, several threads returned one at a time, up to 4 s apart, and the
gateway ran out of threads. It shed 16.5% of its frames on a quiet 32-core VM, where 779f3ced shed 0.15%. A success now permits the next probe at once.

| 600 sessions at 94% of 6 Gbps on six busy cores, one run each | Suspensions | Shed, % | Seconds with a CPU limit, of 14 |
| --- | --- | --- | --- |
| Every probe doubles the interval | 13 | 50 | 11 |
| **Only a failed one does** | 9 | 0.5 | 0.4 |

**Wrong guesses:** that the CPU limiter took the stall for a shortage, that its 2 ms tick lost link time, and that the uplink's estimate fell.
The simulator has no threads, and passed.

## The test on a host without idle cores

The takeover test failed once under ASan, on cores that other jobs were using: no storm session showed a frame. With ten copies on six cores, eight failed. In one, the gateway sent 14 of 38 Mbps,
and an 80 KB keyframe took longer than its deadline. With priority on its cores, each storm session shows 136 to 156 frames, on two cores as on four. The stall
monitor misses such a host, because its short sleeps still end in time. So a failure is now inconclusive if under a quarter of a core was idle. The
defects that the test guards against leave the other threads asleep.
