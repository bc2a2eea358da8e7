# How a run's rows reach the disk

## Problem

A gateway's sending thread appends a row per frame, and the relay one per arrival: over 100,000 rows/s each at 1,000 sessions.
The rows must survive SIGKILL, because the last ones before a kill are the ones that the checks need. An append that stalls
would appear in the very delay that it records.

## Options

One thread appended 200,000 `sends` rows, one every 5 µs, on ext4. One run each, on an 8-core VM with another job running, so
the maxima are indicative only.

| Design | Survives SIGKILL | Mean, ns | p99, ns | Maximum, ms |
| --- | --- | --- | --- | --- |
| One `write` per row | yes | 1,735 | 7,652 | 0.13 |
| The whole table mapped from a file | yes | 185 | 6,730 | 4.76 |
| **A mapped ring that a background thread copies out and pre-faults** | yes | **85** | **110** | 0.31 |

`write` would cost a tenth of a core at 60,000 frames/s, and that would count against the gateway. The mapped table takes a page
fault every 64 rows.

Not built: a buffer in private memory, which loses its tail at a kill, and a ring in `/dev/shm`. That ring would avoid writeback
altogether, but it would leak whenever a run is killed, and containers often have only 64 MB there. The ring is in the run
directory instead. Writeback write-protects its pages from time to time, so the background thread pre-faults the next ones every
100 ms. The first 100 ms of a table, and the interval just after a writeback, still take faults on the appending thread.

Row `n` is always in slot `n mod 65,536`, so recovery needs no state: a reader takes the part file, then the ring's rows from the
file's row count to the ring's committed count.

## Restarts that slowed down during the soak

In the 520-session soak, restarted endpoints resumed in 0.8 s at first, 3.3 s after 12 minutes and up to 6.9 s later. I had
blamed capacity probes. The time grew with the run's age and not with its load: a restarted process read every process's rows
into memory to find its next frame index. It now streams only its own part. That is still linear in the run's length. The probes
were a second fault: on a saturated uplink they repeated outside their budget, and took 72 of 192 Mbps.
