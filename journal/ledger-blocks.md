# Minutes in blocks

A row for each connection and minute cost about 400 bytes, and a range read every minute of each connection that crossed one of its ends: 21 s for 12,000 sessions. It had to, because a
late report corrects earlier minutes. The total up to a boundary is each counter's minimum from there on.

| Option | Verdict |
| --- | --- |
| Store standbys once an hour | It halves the rows, but books their bytes in the wrong minute, and leaves the primaries at 6 GB. |
| Shorter rows | PostgreSQL's tuple and index take about 115 of the 139 bytes that the target leaves. |
| Pack rows later, in the background | The newest hour of a running shift would still be 3.6 million rows. |
| Limit corrections to a few minutes | It changes the meaning of stored data, and a minute could become negative. |
| Blocks of ten minutes, which each upload rewrites | Chosen. |

- **Differences.** A block stores each number of an entry's ordinary encoding as its difference from the previous entry's, so it needs no change when a record grows.
- **Cumulative entries.** Each is merged with all earlier ones, so a block can be read alone. An upload reads the blocks beside its own, and all of them only if a neighbor is missing or changes.
- **Corrections.** The first plan flagged each block in which a counter falls. On a lossy link that is nearly every block, because the unrepaired count varies. A block is now flagged only if
  it falls below the previous block's minimum, which 2% do. The minimum from a boundary on is then in its own block, the next one or a flagged one.
- **An index in each block.** Decoding those 40 entries for each connection took 1.23 million instructions. A byte for each entry now says whether a counter fell there, and a sum decodes only those
  and the two beside each boundary: 0.55 million, with SQLite's part.

Rows of earlier releases are read as before, and an upload converts its connection's. A conversion of the whole table at the first start would block uploads for hours.

## Size

`ledger_shift.py growth` gives 3.32 GB for a shift, measured before the index added 11 bytes to each block, or 1%. A block has 820 bytes on average, and a fifth of the table is free space from rewrites.
Rewriting a block each minute costs 48 GB of WAL for a shift, against an estimate of 36 GB for the rows, from real sessions. Blocks of five minutes would lower that, and exceed the size target.
