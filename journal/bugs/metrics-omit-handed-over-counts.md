# Metrics kept counts that the ledger had corrected

- **Found by:** independent test of status and metrics.
- **Symptom:** after a cut of 12 s, the metrics had 147 shown frames and the ledger 464.
- **Cause:** the totals took each slot once, and the client's final record arrived later.
- **Fix:** `ProcessTotals` keeps the recent connections that lack a final client record, and merges handovers into them.
  A gateway that gets the record of another one passes it on, and repeats that each second for an hour, because the cut that
  caused the handover often includes the peer port.
- **Cost:** up to two entries of memory for each slot, one thread, and up to 5 MB of waiting records.
- **Tests:** `LedgerTest.TotalsIncludeAClientRecordThatWasHandedOverToEitherGateway` and
  `LedgerCopiesTest.ClientRecordIsReturnedOnceItsGatewayAnswers`.
