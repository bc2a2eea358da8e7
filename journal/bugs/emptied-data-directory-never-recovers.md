# A running gateway never wrote to its emptied data directory again

- **Found by:** an independent test of the operator's tools.
- **Symptom:** `disk_error` lasted until a restart, and the log was not restored.
- **Cause:** Only a start created the subdirectories, and only one missing log file was noticed each minute.
- **Fix:** The gateway creates `ledger` and its link again if the data directory is still the same one, which the mount point
  of an absent disk is not. It compares every log file's size each minute.
- **Cost:** One directory listing a minute.
- **Test:** `LedgerServiceTest.RecreatesADeletedLedgerDirectoryButNotOnAnotherDisk` and
  `ReplicatorTest.RestoresEverySegmentThatIsDeletedWhileItRuns`.
