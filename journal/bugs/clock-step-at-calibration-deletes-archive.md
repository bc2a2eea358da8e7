# A clock step at a gateway's 24th hour deleted the fleet's archive

- **Found by:** an independent test of the ledger's storage. The backward step was a known gap.
- **Symptom:** A clock that was 40 days ahead for 20 s emptied the shared archive and that gateway's log. Entries from a
  backward step in the first 24 hours expired at their end.
- **Cause:** The retention clock kept the last reading of its calibration as a permanent lower bound, and one gateway's clock
  decided for the whole archive.
- **Fix:** The calibration keeps its earliest reading, and restarts at a difference of 7 days. Nothing expires until the
  running time alone shows that entries from the calibration are old enough. In a shared archive, the other uploaders'
  segment ids limit the time too (`ArchiveRetention`). A clock that was wrong for the whole calibration is calibrated again
  after 24 hours of disagreement.
- **Cost:** A new or wiped data directory deletes nothing for 25 days at a retention of 30, so a restored log grows to 55
  days. When a gateway first sees an uploader that has long been silent, or one with a wrong clock, deletion from the archive
  pauses for up to one retention.
- **Test:** `RetentionClockTest`, `LogRetentionTest` and `ArchiveRetentionTest`.
- **Failed attempts:** Crediting every uploader's oldest segment with the log's retention let a peer delete entries from a
  backward step after one day.
