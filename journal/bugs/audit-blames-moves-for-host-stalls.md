# The audit failed sound runs on a host that stalls

**Found by.** CI

**How it showed.** `scripts/audit --short` reported 22 moves without a cause, all `gateway_degraded`. In that run, the host's
stalls made 1,571 of 1,651 share windows inconclusive.

**Cause.** A real-time process that took all four cores at once, for 12 or 25% of the time, failed 5 of 6 runs. In the 3 s
before each reported move, the monitors had recorded 649 to 1,381 ms of stalls within 2 s, which is a gray failure by
promise 5. The check accepted only the faults that the audit had injected. Two mutations also went unreported: one needed
session 1 to move, and the other changed only windows that the stalls had already broken. Two runs ended before a lossy link
had carried its channels' bytes.

The same runs showed two bugs of the product: [a restarted gateway](restarted-gateway-looks-healthy.md) and
[a starved channel](starved-channel-stays-frozen.md).

**Fix.** A move whose cause names a stalled gateway is inconclusive if the monitors recorded over 300 ms of stalls in 2 s, the
threshold of `vuora check`. The same holds for the undelivered end of a channel, but not for a gap or for input. A mutation is
inconclusive if the check already fails without it once the stalls are left out. The keyframe mutation covers all sessions.

An independent review found these three rules too wide, and they were narrowed. A `gateway_degraded` move is a violation if
every core stalled for over 600 ms in each 2 s window of the 2 s before it. A channel's end is a violation after 2 s without
progress, beyond stalls. That failed one run at 40% of stalls. A limit of 3.75 s was tried and reverted, because it exceeds the
idle phase. A missed mutation is a violation if it leaves the check's violations unchanged.

**Failed attempt.** Stalling each core separately reproduced nothing in six runs, because the kernel moves the nodes to
another core. A hypervisor's stall gives it no such chance.

**Cost.** On such a host, these cases get no verdict. On a quiet one, the checks are unchanged.

**Test.** The audit's `mutations` check, which leaves the stalls out.
