# An archive hid the gateways that once wrote to it

- Found by: an independent test of the operator's tools.
- Symptom: A gateway with a copy of the shared file omitted the others.
- Cause: Any past writer counted as a current one.
- Fix: A query asks every gateway. One that writes to the same archive, by the identity that both read from it, sends
  only its unarchived entries.
- Cost: A query needs the key file, and fails while a crashed gateway may hold a part of its time range.
- Test: `FleetLedgerTest.CopyOfAnArchiveIsAnotherArchive`.
