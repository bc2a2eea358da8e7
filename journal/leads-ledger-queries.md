# Leads on ledger queries

| Lead | Result |
| --- | --- |
| A correction more than a minute late moves counts between ranges. | Fixed with bug-late-handovers-move-range-totals.md. |
| A range in the last 80 s omits an open connection. | Fixed for the default query, which asks every gateway. `--archive` alone still lags. |
| A reused session id books a handover to another account. | A filter applies after the merge, so the gateway's final record decides. Without that record, the handover's account can still win; that case was not reproduced. |
| `status --session --minutes` over 60 omits other SQLite archives. | Fixed with bug-history-without-warning.md. |
| `read_stopped_ledgers` skips missing sources. | Only the lab calls it, and compares the result with the relay's count. It logs damaged files. |
| With I/O errors on the data disk, the query exits with 3 although PostgreSQL is complete. | Correct: the query cannot tell that the log holds nothing more. |
| A lost entry or a clock step puts traffic in another minute. | Open. No other copy of a lost host's last minute exists, since endpoints keep only totals; a gateway has no second clock. |
| A loss at the end of a connection has the cause `unknown`. | Open, with no new attempt. journal/ledger-storage.md has the earlier ones. |
