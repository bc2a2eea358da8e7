# Adjacent ranges both counted a handed-over connection

- Found by: an independent test of the ledger (also as `late-handover-doubles-sent-bytes`).
- Symptom: With an SQLite archive on each host, frames and bytes doubled after a handover in a later minute.
- Cause: Each archive applied the filter alone, so the handover had no baseline.
- Fix: A query first collects the keys of the matching connections from all stores, then merges every copy of them, and
  filters last.
- Cost: Up to three calls to a peer with its own archive. A peer of release 0.2.0 is asked without a time range, which
  fails beyond 150,000 entries.
- Test: `FleetLedgerTest.AnyRangeFromAnyGatewayIsTheSumOfTheMergedMinutes`.
