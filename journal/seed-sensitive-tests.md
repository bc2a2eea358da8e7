# Tests that passed by the luck of their seed

## Problem

`vuora/3` adds one byte to most messages, and the new shard hash moves sessions between workers. Neither changes a rule of
scheduling or rates, yet 13 simulated tests changed their result. Six were seeds that had been expected to fail and now passed.

## Measurement

Each scenario was simulated with other values of its `seed`, which moves the traces' offsets and the links' losses, on both builds.

| Scenario | Fails at 779f3ced | Fails with `vuora/3` |
| --- | --- | --- |
| Fault seed 41001343, `fair_share` | 6 of 16 | 8 of 16 |
| 41007873, `fair_share` | 15 of 16 | 15 of 16 |
| 2000097019451, `pacing_rate` | 10 of 16 | 11 of 16 |
| 2000097014871, `true_reason` | 2 of 8 | 3 of 8 |
| A halved uplink: light p99 over 5 ms | 12 of 16; median 5.8, worst 23 | 14 of 16; median 7.1, worst 22 |
| The same over 64 seeds, with the later changes | 42 of 64; median 5.5, worst 35 | 50 of 64; median 6.5, worst 28 |
| A dip through jitter: estimate stays under 20 Mbps | 4 of 48 sessions | 4 of 48 |
| Repeated large keyframes: any clause | 5 of 16 | 6 of 16 |

So these are open bugs of 779f3ced, which its tests missed by one lucky draw each.

## Options

| Option | Result |
| --- | --- |
| Keep every datagram's size, and the old hash for small ids | Not built. A stream's bytes share the link too, so one longer `Welcome` is enough to change a run. With the old hash, 17 tests changed. |
| Choose new seeds that pass | It would hide the same bugs again. |
| Bound only the number of failing replayed seeds | Weaker: a returned bug could hide behind a lucky pass. |
| **Record each as an expected failure, with its seed unchanged** | Chosen, only where 779f3ced fails the same clause about as often. |

The three tests with thresholds now state what holds over several seeds or sessions, and expect the rest to fail.

## The dial budget

It changes when standbys connect, and the simulator now answers a SYN during a pause. Two listed seeds then passed.

| Scenario | Fails at 779f3ced | Fails with the budget |
| --- | --- | --- |
| Fault seed 4019514, `fair_share` | 21 of 48 | 28 of 48 |
| 4020810, `fair_share` | 16 of 16 | 16 of 16 |
| 41005832, `fair_share` | 7 of 16 | 7 of 16 |
| 4022595, `fair_share`, with the back-off in an overload | 11 of 16 | 12 of 16 |
| 2000000000014, `link_rate` | 7 of 160, and 13 with `vuora/3` alone | 15 of 160 |
| Ten sessions while every gateway loses 10% on ingest, `picture_age` | 11 of 16 | 8 of 16 |

## The counts of the search

| Seeds | Fail at 779f3ced | With `vuora/3`, the dial budget and the channel reserve |
| --- | --- | --- |
| 10,000 from 131,000,000 | 17 | 23 |
| 10,000 from 141,000,000, run once to tell noise from a change | 29 | 26 |
| 20,000 from 2,000,131,000,000, without the new clause `no_starvation` | 123 | 122 |

The first row grew, mostly by bursts of 5.0 to 5.7 ms and shares just outside 10%. The second does not confirm a change.

With datagram ingest, whole frames, the rules for hard links and the back-off in an overload, the first row is 25, and the third, with
`no_starvation`, 147 against 149 before them. Six ordinary seeds are new and four are gone, and about 36 difficult ones changed each way.

## Seed 2000000000019

With whole-frame scheduling it broke `picture_age`, with 2.18 s against the usual 1.72. The route's delay rises by 235 ms, and the client
takes 1.7 s to accept that. One session of 179, with an estimate of 0.46 Mbps, then stayed late for another 0.45 s behind 170 ms of its
own frames. Its encoder was at its lowest rate, so no target drained that queue, and frames that are late but decodable asked for no
recovery. A frozen picture behind a standing queue now gets a recovery frame, which replaces the queue: 1.73 s.

## Record format 4

A checkpoint is three bytes longer, and nothing else changes in a simulation. Seeds 2000005105795 and 2000097016913 then passed.

| Fault seed | Fails at 779f3ced | Fails with format 4 |
| --- | --- | --- |
| 4004687, `fair_share` | 50 of 64 | 51 of 64 |
| 41001343, `fair_share` | 6 of 16 | 6 of 16 |
| 6210409, `gateway_rate` | 15 of 16 | 16 of 16 |
| 2000092000138, `no_starvation` | No such clause; 8 of 16 at 413a192c | 8 of 16 |
| 950000000000010, `fair_share` | It has no accounts; 5 of 24 with accounts and format 3 | 3 of 24 |

## Fewer checkpoints

Seed 950000000000010 then passed.

| Fault seed | Fails at 779f3ced | Fails with fewer checkpoints |
| --- | --- | --- |
| 2000087003253, `flow_burst` | 0 of 8 | 0 of 8 |

## With repeated audio

Seed 4017037 has audio and breaks `fair_share` by -10.4%. It fails with 10 of 16 seeds at 779f3ced, 12 before this change and 15 after, so it
is a known failure again. So is 6216042, which breaks it by +10.0%, with 9 of 16 seeds at 779f3ced and 10 after.
Seed 2000092000138 now keeps `no_starvation`.

Seed 1004002341 failed with 6 of 16 seeds, against none, and showed a real fault. After a cut of 3.6 s, the desktop's old stream came back
40 ms before its new one replaced it. An echo in that time showed the desktop as attached, so the client trusted its own stream, in which the
gateway's `Close` then waited for TCP's back-off. Denser traffic had only moved the retransmission into that window. A client whose echoes
stop again within the back-off now dials at once.

## With repeated audio and fewer checkpoints

| Fault seed | Fails at 779f3ced | Fails with both |
| --- | --- | --- |
| 2000097001899, `gateway_rate` | 3 of 48 | 3 of 48 |
| 2000092000138, `fair_share` | 1 of 8 | 0 of 8 |
