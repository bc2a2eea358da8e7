# A restore during an upload left a permanent gap in the archive

- **Found by:** independent tests of the ledger's storage and of the operator's tools.
- **Symptom:** After `pg_restore`, the archive had sessions 1, 5 and 6 of 6, and no error or backlog.
- **Cause:** An upload read its watermark before its transaction, and then wrote a larger one over the restored one. The disk
  bypass did the same.
- **Fix:** The transaction locks each watermark that it builds on, and fails if one has become smaller
  (`write_dependent_batch`). The next round uploads from the restored watermark.
- **Cost:** One more statement in each upload that extends a segment.
- **Test:** `ReplicatorTest.RestoreDuringAnUploadLeavesNoGap`.
