# A query was short while the shared archive refused writes

- Found by: an independent test of the ledger.
- Symptom: Gateways gave 0, 4 or 1,060 datagrams, all with exit code 0.
- Cause: No writer of the same archive was asked.
- Fix: A query asks every gateway. One that writes to the same archive, by the identity that both read from it, sends
  only its unarchived entries. `ledger_progress` shows what the archive has of a gateway that does not answer.
- Cost: A query needs the key file, and fails while a crashed gateway may hold a part of its time range. Each gateway
  writes one more row a minute.
- Test: `FleetLedgerTest.AnyRangeFromAnyGatewayIsTheSumOfTheMergedMinutes` and
  `FleetLedgerTest.UnreachableGatewayIsAGapUnlessTheArchiveCoversIt`.
