# A kill in the storm, with the sessions scattered over seven gateways

The target is 1 s. The simulator takes 0.72 s, and real runs of 20 s took 1.81, 2.00 and 2.07 s. The seven gateways send
24 Gbps for 200 ms, and the relay falls behind, so keyframes expire in it and are granted again.

I suspected the worker pool, which starts an empty gateway on one thread, and the standby that is now dialled right after the
first grant. Runs of 8 s on 32 cores; the first of each three was at high steal time.

| Variant | Worst resume, s | The relay's worst lateness, ms |
| --- | --- | --- |
| Before both changes | Never, 2.71, 0.84 | 1,654, 343, 106 |
| Both changes | 1.83, 1.29, 1.22 | 354, 266, 259 |
| The standby dialled after 300 to 800 ms | 1.80, 1.02, 1.08 | 340, 150, 177 |
| And a thread for every worker | 1.90, 1.07, 1.02 | 345, 186, 151 |

The pool is not the cause. The early dial costs about 0.2 s here, and stays, because it closes a 0.9 s window without a
standby.

On another host, with glibc's allocator tuned in every process:

| Allocator | Worst resume, s |
| --- | --- |
| Default | 1.58, 1.37, 1.34 |
| No trimming, and growth in 60 MB steps | 1.24, 1.43, 1.19 |
| And huge pages | 1.20, 1.14, 1.06 |

So first-touch page faults are probably part of it. Huge pages for the relay's buffers alone are the next thing to try.

## With prefaulted memory and more relay threads

The endpoint loop's limit on input (test-rig.md) and cold memory (cold-memory.md) came next. With both changes, three alternating
runs on a quiet host took 0.86, 1.03 and 1.02 s, against 1.73, 1.82 and 1.13 s. The relay was still over 130 ms late, because its
threads were sized for the mean load. Single runs of 9 s on another host, at 5 to 7% steal time:

| Variant | Worst resume, s | The relay's worst lateness, ms |
| --- | --- | --- |
| 11 relay threads | 0.92 | 141 |
| And chunks of 4 ms | 0.77 | 96 |
| 16 relay threads, and fewer endpoint processes | 0.79 | 51 |

More threads leave the network model unchanged, so a host with several gateways and spare cores now gets 1.5 times as many.

Three full runs then passed in 0.89, 0.81 and 0.78 s, and three without prefaulted memory in 0.78, 0.80 and 0.77 s. So page
faults were not the main cause.
