# A changed bit in an archive changed the totals

- **Found by:** an independent test of the operator's tools.
- **Symptom:** `vuora ledger` printed another `sent_bytes` with exit code 0.
- **Cause:** Archived records had no checksum, and SQLite has none for its pages.
- **Fix:** Each record ends with a checksum, which release 0.2.0 ignores. A query that reads a damaged record fails.
- **Cost:** 5 bytes for each record. Records of earlier releases, the account and minute columns, and indexes stay unchecked,
  and nothing repairs a row.
- **Test:** `StoredFormatTest.AnyChangedBitOfAnArchivedRecordIsDetected`.
