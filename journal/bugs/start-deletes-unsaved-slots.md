# A start deleted counter slots that held the only copy of records

- **Found by:** independent tests of the ledger's storage (an unmounted disk) and of the operator's tools (`containers-delete-slots`).
- **Symptom:** Three closed sessions vanished after a start without the data disk. A crashed gateway lost its slots when one
  in another container started.
- **Cause:** A slot file counted as stale if the path in its header did not lead back to it.
- **Fix:** Only a file without records is deleted. A gateway with the same id, address and path saves an orphaned file's
  closed records, and leaves the file. The header's first byte is 0, which keeps release 0.2.0 from deleting the file too.
- **Cost:** Each wipe after a crash leaves one file of about 3 MB in `/dev/shm` until the host restarts.
- **Test:** `LedgerServiceTest.StartWithoutTheDiskSavesClosedRecordsAndKeepsTheSlotsForItsReturn` and
  `WipedDirectoryNeitherSeesNorDeletesTheOldOpenRecords`.
