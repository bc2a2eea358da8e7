# Segmented sends that vanish

## Problem

A network card or kernel can discard every segmented (GSO) send without an error. The gateway took that for a slow link: a 25 Mbps stream
got 1.7 Mbps in its first 5 s, and later a p99 of up to 187 ms.

## Options

| Option | Result |
| --- | --- |
| A setting that turns segmentation off | Not built. The operator would have to guess the cause. |
| Count a lost burst only if a single datagram of its size arrived since the last one | Missed the fault in 3 of 4 simulated cases, because the single datagrams between probe trains are small pings. |
| **Require one such large datagram at any time, and any single one between the lost bursts** | Chosen. It notices in 0.1 s on a short path. One real run had 21.7 Mbps in the first 5 s, and then 25 Mbps at a p99 of 25 ms. |

The first form of that rule counted route challenges, which reach a client's new address while bursts are lost at its old one. Fault seed
131002353 then restarted its measurements and sent a burst. Challenges no longer count.

Each path decides alone, so a wrong decision costs only that session's CPU time. A dropped DSCP is not detected.
