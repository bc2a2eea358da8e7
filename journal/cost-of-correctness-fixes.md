# What the fixes since 0.2.0 cost

Commits d3f05dc and cdb6a78 ran alternately, three times each, on an otherwise idle EPYC VM with 32 cores. The scenario was
`vuora run scenarios/full_gateway.toml`, and all six runs passed `check`. The queries read a month of history from
`ledger_history ARCHIVE 1 22` in SQLite, grouped by account, and both commits printed the same bytes.

| Measure | d3f05dc | cdb6a78 |
| --- | --- | --- |
| Light users' p99, ms | 2.54, 2.54, 2.45 | 2.64, 2.66, 2.71 |
| Largest share error, % | 6.58, 6.61, 5.65 | 6.33, 7.05, 6.49 |
| Gbps per core | 2.30, 2.28, 2.38 | 2.27, 2.39, 2.65 |
| Gateway memory, MB | 418, 457, 436 | 444, 418, 428 |
| Query of one hour, s | 0.29, 0.29, 0.29 | 2.11, 1.77, 1.48 |
| Query of the month, s | 0.88, 0.99, 0.79 | 0.94, 0.94, 0.81 |

The light p99 is about 5% higher, and I did not trace which fix causes that. The hour's query is slower because it reads every
minute of each connection that crosses the range's boundary.
