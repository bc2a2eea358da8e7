# A time range counted the whole of an open connection

- Found by: an independent test of the ledger.
- Symptom: `--from` the current minute gave the lifetime total.
- Cause: The archive's time filter dropped the baseline of the entry in the slot.
- Fix: A query first collects the keys of the matching connections from all stores, then merges every copy of them, and
  filters last.
- Cost: One lookup by key for each connection outside the archive.
- Test: `FleetLedgerTest.AnyRangeFromAnyGatewayIsTheSumOfTheMergedMinutes`.
