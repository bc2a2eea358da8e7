# A key that a restart removed still opened the rotated keys in the archive

- **Found by:** the review of the security design.
- **Symptom:** One who had the old key file and could read the archive got the signing key.
- **Cause:** Only a reload deleted the old key's row, because a new process cannot read it.
- **Fix:** Each gateway saves a fingerprint of the rows that it has verified. It deletes an unreadable row that matches one, if its
  table still has that row's newest key. Any other row may be the only copy, and stays.
- **Cost:** One small file write after a rotation. Backups keep the row.
- **Test:** `PolicyArchiveTest.RestartWithNewKeyDeletesOnlyTheRotatedKeysThatItsTableHas`.
