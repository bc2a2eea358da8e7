# A peer did not report its damaged log

- Found by: an independent test of the ledger.
- Symptom: The query was short, with exit code 0.
- Cause: The default handler ignored damage, and the reply had no field for it.
- Fix: Every reply lists its gaps, and a gap is an error by default.
- Cost: A damaged local log gives exit code 3 too.
- Test: `FleetLedgerTest.DamagedLogFailsEveryGatewaysQueryUnlessItIsArchived`.
