# A gateway's own stall timed out its calls to healthy peers

**Found by.** A review of the process tests for host stalls

**How it showed.** If a gateway and its peer were both stopped for over a second during a revocation, it got 503.

**Cause.** The one-second timeouts for a peer, the disk and the archive included time in which the process did not run.

**Fix.** `RunningTimeout` counts at most 250 ms of a pause.

**Cost.** A waiting thread wakes five times a second.

**Test.** `RunningTimeoutTest`.
