# A late handover booked an expired connection again

- Found by: an independent test of the ledger.
- Symptom: A desktop that restarted after the retention put its old traffic on that day's report.
- Cause: Records carry no time, and the deletion removed the baseline.
- Fix: `ledger_expired` keeps the deleted keys for 400 days, and a query skips a handover with such a key. A time in the
  record would have relied on the endpoint's clock and release.
- Cost: One small row for each deleted connection.
- Test: `FleetLedgerTest.LateHandoverOfAnExpiredConnectionIsNotBooked`.
