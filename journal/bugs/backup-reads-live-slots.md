# A copy of a data directory read the running gateway's counters

- **Found by:** an independent test of the operator's tools.
- **Symptom:** A backup's totals included a later session, and a gateway on the backup exited with "in use by another
  gateway".
- **Cause:** The copied link `ledger/slots` was taken as proof of ownership.
- **Fix:** The slot file's header holds the device, inode and birth time of its directory. Another directory gets a copy of
  the records only if the writer has stopped and its directory is not visible elsewhere, as after a move or a restore in
  place.
- **Cost:** A restore in place after a crash leaves the old file in `/dev/shm`.
- **Test:** `LedgerServiceTest.CopyOfADirectoryNeitherReadsNorTakesTheOriginalsSlots` and
  `MovedOrRestoredDirectoryRecoversTheSlotsOfItsCrash`.
