# The time that commands take

docs/benchmarks.md has the final figures. These are single runs on the busy 8-core VM, unless they say otherwise.

## `check` on a long run

The worst gap was the 30-minute soak: 109 s of CPU time, against 1.9 s for `full_gateway.toml`, whose records are about as
large. I guessed that the fluid model was the cause. It had 1% of the profile. 96% went to one line, which scanned a
session's whole `wire` table and each row's fault list for every lost frame.

| Change | CPU time, s |
|---|---|
| A set of each session's gateways, and a binary search of fault lists | 4.0 |
| Also: the fluid model skips attachments that are long over, and a binary search of attachments | 2.0 |

The two changes of each row were not timed separately. `summary.json` stayed identical, for `full_gateway.toml` too.

## `ledger`

Its profile is flat, so I divided the connections among threads, by the low bits of their random ids. Session ids would
divide unevenly: in the test data, all of one account's are multiples of four.

| Change | Gain by itself, on SQLite |
|---|---|
| 8 threads | The fleet's totals: 4.4 to 1.5 s. One account by minute: 7.9 to 1.9 s. One account's totals became slower, 0.09 to 0.15 s on 32 cores. |
| `SQLITE_CONFIG_MEMSTATUS` off, which removes a mutex from every allocation | That last query: 0.14 to 0.06 s |
| Keys from the index first, then rows in key order | One thread's statement for a month: 3.6 to 0.64 s of CPU time |
| A page cache of 16 MB instead, rejected | The same statement: 4.9 s |
| 16 histories per statement, not 128, when every minute is read | 449 to 142 MB |
| JSON written as text, not built as an object for each row | It took 2.4 times as long as CSV, and now 1.1 times (32 cores). |

The cost: on PostgreSQL, 8 connections add up to 0.1 s to a small query.

## A gateway's own log

Every earlier measurement of `status` had an empty log. A full gateway writes 21 million entries in 22 shifts, or 3.9 GB,
and `ledger_history` now generates them. `status --session` decoded every entry of the requested period, at 0.4 to 0.5 µs
each. I compute about 10 s for a month from that, and did not time it. Each peer also decodes up to two hours of its log.

| Change | Gain by itself |
|---|---|
| `status --session` skips the files that the archive holds | A month takes 0.41 s (32 cores, worst of three) |
| A query for one session decodes only the start of other sessions' entries | Two shifts: 0.77 and 1.0 s became 0.23 and 0.26 s |
| `ledger` divides the log's files among 8 threads | Two shifts without the archive: 1.5 s became 0.40 s, with the same output |

Before the last change, a month without the archive took 21 to 39 s on 32 cores. In that run, the build with the first two
changes was the slower one each time. Two shifts on the 8-core VM showed no difference, and I did not find the cause.
The log does not slow a start, which took 0.04 s.

## `simulate`

I left it. Copies and AES-GCM take 36% of `storm.toml`, and no other function has more than 3%. Skipping the payload would
be faster, but the simulator would no longer run the product's own datagram code. With 30,000 sessions the profile is as
flat, with no quadratic part in the first simulated second.

With 1,000 gateways, 4,000 threads each woke ten times a second to flush a table. An idle one now sleeps until its next row.
For 7 simulated seconds, CPU time fell from 28 to 14 s. Wall time did not improve, because those threads ran on other cores:
the whole scenario took 23 to 32 s, against 24 to 26 s before.

## Against the baseline

Seconds before the changes to the log above, with `baseline` in parentheses: the worst of three alternating runs on a 32-core VM.

| Scenario | `simulate` | `check` | `report` | `export sends` |
| --- | --- | --- | --- | --- |
| `demo`: 19 sessions, 14 s | 0.84 (0.71) | 0.04 (0.04) | 0.04 (0.04) | 0.03 (0.03) |
| `storm`: 100 sessions, 20 s | 3.8 (4.0) | 0.06 (0.06) | 0.06 (0.07) | 0.06 (0.06) |
| `full_gateway`: 1,000 sessions, 20 s | 54 (71) | 0.48 (0.42) | 0.55 (0.42) | 0.40 (0.38) |
| `soak`: 26 sessions, 30 minutes | 24 (65, once) | 0.71 (63, once) | 0.73 | 0.42 |

The simulator has one thread. It did not finish 4 s of 30,000 sessions within 280 s.

| `vuora ledger` on a month of history | SQLite | PostgreSQL |
| --- | --- | --- |
| One session by minute: 21,120 rows | 0.20 (0.25) | 0.23 (0.36) |
| One account | 0.06 (0.07) | 0.16 (0.10) |
| One gateway by session, as a table | 0.18 (0.43) | 0.48 (0.45) |
| The same as CSV | 0.18 (0.32) | 0.41 (0.31) |
| The same as JSON | 0.20 (0.77) | 0.47 (0.86) |
| One account by minute: 2.1 million entries | 0.98 (3.6) | 1.0 (7.0) |
| The fleet by account, for one hour | 0.34 (2.8) | 1.2 (over 40), on 8 busy cores |
| The fleet by account, for the month | 1.1 (5.6) | 1.7 (4.1), on 8 busy cores |
