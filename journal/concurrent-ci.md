# Concurrent CI

**Problem.** Nine stages ran in sequence: 27 minutes on 32 cores with a warm cache. The process tests are 24 minutes of mostly
waiting, but they shared the host's ports and `/dev/shm`, so only four files ran at once.

Every figure is a single run on a 32-core VM that other builds shared (load average 60 to 190). That inflates CPU time too: one
seed took 53 s at one time and 33 s at another. None is a benchmark.

## Costs, with an empty compiler cache

| Stage | CPU seconds | Wall seconds on its own cores |
| --- | --- | --- |
| ASan: build, and the suites on the virtual clock | 4,488 | |
| TSan: the same | 1,428 | |
| Release build, with the benchmarks | 1,325 | |
| clang-tidy; the other linters | 1,002; 17 | |
| arm64 build; Windows build | 837; 176 | |
| Release tests | 1,144 | 308 on 16 |
| ASan's other tests | 375 | 234 on 4 |
| TSan's other tests | Not measured | 195 for the unit tests and 124 for the process tests, on 4 |
| Audit; arm64 tests; Wine | 91; 77; 26 | 83 on 4; 76 on 2; 67 on 2 |

## Decisions

| Question | Rejected | Chosen |
| --- | --- | --- |
| Separate the process tests | A namespace for each worker: a test sees its predecessors' files in `/dev/shm`. | One for each test. All pass in 169 s with 12 workers on 6 cores, and in 523 s with 3 on 2. No test was skipped. |
| Their cores | Shared: the stall monitor reports the worst core, so any test's load would excuse every other's failure. | Two for each worker. |
| Bound the compilers of eight builds | A fixed part of the cores for each: they idle as builds end. Debian 12's Ninja has no job server. | A FIFO of tokens, through `CCACHE_PREFIX`. |
| ASan on the virtual clock | In the build phase: it is 12 times slower than the release build, so one regression seed would hold up the next phase for 6 to 10 minutes. | A stage beside the real-time ones, which starts that seed first. |
| Optimize the ASan build | `-O1` ran 33 tests in 49 CPU seconds instead of 82, but the simulator's libraries alone took 784 to compile. `-O2` was abandoned unfinished. | `-Og`, as before. |
| A unity build for arm64 | It would save most of its time, but it is the only build that finds a missing include. | Unchanged. |

## What concurrency exposed

- X servers in separate network namespaces all take display 0, and overwrote each other's `/var/lib/xkb/server-0.xkm`.
- A run left 16 GB of etcd's preallocated logs. A passed test's directory is now removed.
- Under TSan on two cores, 2 of the 3 storm tests had a session whose frames all expired. With fewer than four cores, that build
  no longer asserts delivery. The storm runs on the virtual clock too, with every assertion. The starved thread has no such twin.
