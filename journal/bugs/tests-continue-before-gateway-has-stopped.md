# Tests continued before a paused gateway had stopped

**Found by.** A review of `test_acceptance_that_precedes_the_isolation_lasts`, which had failed once without a log

**Cause.** One thread receives SIGSTOP, and the others keep answering until it is scheduled. Most tests did not wait for that.

**Fix.** `Gateway.suspend_process` returns once every thread has stopped.

**Not shown.** That this caused that failure. The test passed 20 times under stalls of up to 2.5 s, and five times with one
SIGSTOP delayed by up to 1.3 s. Its process group had been orphaned, which sends SIGCONT to the paused gateways.

**Cost.** None.

**Test.** None: the race needs a stall of one core at that instant.
