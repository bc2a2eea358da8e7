# Containers with one archive path omitted each other

- Found by: an independent test of the operator's tools.
- Symptom: Each gateway reported only its own part.
- Cause: The path stood for the identity of the file.
- Fix: A query asks every gateway. One that writes to the same archive, by the identity that both read from it, sends
  only its unarchived entries. An SQLite file's identity is its boot id, device, inode and birth time.
- Cost: A query needs the key file, and fails while a crashed gateway may hold a part of its time range.
- Test: `FleetLedgerTest.CopyOfAnArchiveIsAnotherArchive` and `SqlArchiveTest.ConnectionsToOneArchiveHaveOneIdentity`.
