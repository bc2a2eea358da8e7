# Ledger storage

Promise 4 needs exact counts after SIGKILL, two copies that rebuild each other, and no disk wait on a sending thread.
Figures are from a shared 8-core AMD EPYC VM.

## Slots in place of a ring

The design had a shared-memory ring of intents and results. A ring overflows when its reader stalls, and then must block
or lose data. The records are cumulative, so only the newest matters: each connection has a double-buffered slot. The
sequence number and the intent share one word, so one store publishes a record and settles its intent. The ring was not
built.

`ledger_cost DIR 1000 1`, alternating with the plain copy, three runs each:

| Write path | ns per intent and record |
| --- | --- |
| **Copy the whole record (7 cache lines)** | 503 to 577 |
| Prefetch the target buffer in `write_intent` | 536 to 562 |
| Copy the loss and discard counters only when their hash changes (about 3 lines) | 587 to 654 |

The guess that cost follows the number of lines was wrong. A microbenchmark took 349 to 354 ns with atomic word stores,
341 to 346 ns with `memcpy`, and 65 to 76 ns with no write, so the atomics that keep TSan clean cost nothing. The
benchmark sleeps 10 ms between batches, so its caches are cold; the first miss on a slot probably dominates. It has no
send call for a prefetch to overlap, so that option remains open. In a `perf` profile of a real gateway with 100 designer
sessions, slot writes were 1.0% of the workers' time. Both changes were reverted.

## A watermark for each log file

One watermark per gateway cannot tell an old archive from an old log, and after a wipe it forces a download and then an
upload of all 30 days. With a watermark for each file, one comparison covers every case: a file larger than its watermark
is uploaded, and a smaller or missing one is downloaded. Two more cases reduce to "missing":

- A damaged file's intact entries are rewritten under a new id.
- While the disk fails, entries go directly to the archive under the id of a file that does not exist.

The collector, the log writer, that bypass and the replicator are separate threads, because each blocks on a different
set of resources. They poll, so that a sender never makes a system call to wake one. That costs 0.15% of a core when idle.

The archive's retention is off by default. It bounds the archive's size, but deleted history cannot settle a dispute.

## Merging

"Highest version wins" lets an endpoint erase traffic with a large version and small counters. Copies of a gateway
record rank by: the gateway's own final record, then bytes sent, then version. The rank is a prefix of the stored bytes,
so both databases merge with one `GREATEST` or `MAX`.

## Faults that tests and review found

- The lock on the slot file was held through the descriptor that was also mapped. After SIGKILL and `waitpid`, the lock
  was still held in 100 of 100 test runs, so a prompt restart was refused. With a separate descriptor for the mapping:
  0 of 100.
- An orderly stop ran one upload round, which covers 8 files. After 40 kills in a row the archive was sometimes
  incomplete. The stop now repeats rounds until its timeout.
- A client could hand over invented records as fast as receipts came back, which would grow the archive without bound.
  Each session now has a limit per minute.
