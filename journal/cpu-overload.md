# A worker that lacks CPU time

## Problem

In a fleet run, 12 sessions resumed late or never. All had moved to one gateway, whose host was half again as slow as the
others. Their 44 KB keyframes expired one after another, often before their first datagram, on an uplink that was 36% idle.

A worker read up to 192 KB and then sent for at most 400 µs. Reading that much in 1 KB frames takes milliseconds, so a
saturated worker read more frames than it sent. Small frames have the earlier finish tags, so the keyframes never got a turn.
The simulator cannot show this, because its cycles take no time.

## Options

One worker on a 32-core VM, with idle sessions, and 30 more that start at 5 s. Smooth seconds of two real runs each:

| Send slice, once the worker has been behind for 10 ms | 420 sessions | 500 | 580 | 660 |
| --- | --- | --- | --- | --- |
| 0.4 ms | 99%, 99% | 38%, 35% | 17%, 11% | 7%, 1% |
| 4 ms | 89%, 99% | 45%, 80% | 35%, 84% | 17%, 58% |
| 15 ms | 99%, 99% | 99%, 99% | 79%, 59% | 19%, 39% |

At 660 sessions, the new sessions' oldest picture was 4.0 s with 0.4 ms, and at most 1.4 s with 15 ms. At 900 sessions, 0.4 and
4 ms both collapsed.

A fixed long slice would also delay light frames behind a storm's backlog, where ingest is cheap. So the slice is three times
the duration of the ingest before it, up to 20 ms, and only after a slice that left turns waiting.

One pair of runs of that form, with 520 sessions on a shared 8-core VM and other changes between the builds: 57 shown fps for
48, and an oldest picture of 0.5 s for 2.4 s. Smooth seconds were only 59% for 54%.
