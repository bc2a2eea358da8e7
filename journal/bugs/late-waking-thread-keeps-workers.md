# A thread that woke late kept all workers

**Found by.** CI

**How it showed.** `test_workers_of_a_starved_thread_are_taken_over` failed once: two storm sessions showed no frame. With three or
four copies of the test on one core, it failed in 6 of 70 runs. The gateway then sent 7 to 27 of 38 Mbps, while three of its four
threads slept.

**Cause.** A lightly loaded gateway runs all workers on one thread. [The detector](../starved-threads.md) counted only the time inside
workers. In a release build, a starved thread waits for its core after a wake-up instead, so it looked idle. No other thread was
active, so none took over an overdue worker.

**Fix.** Every 40 ms, a thread reads its time in the kernel's run queue from `/proc/thread-self/schedstat`. It is starved if it has
waited for over half of that window, and got under a quarter of the time that it was runnable. A stop of the process does not count.

**Cost.** One read of a small file for each active thread every 40 ms. A false alarm costs a probe of 8 ms.

**Test.** `StarvationDetectorTest.LateWakeUpsAreStarvation`, and the unchanged process test, which passed 72 of 72 runs with four
copies on one core.
