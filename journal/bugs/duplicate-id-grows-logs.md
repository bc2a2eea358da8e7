# Two gateways with one id copied each other's logs without end

- **Found by:** an independent test of the operator's tools.
- **Symptom:** Two idle gateways grew from 2 to 705 log files in 85 s, with no error.
- **Cause:** Each took the other's watermarks for its own lost files.
- **Fix:** A gateway reports `archive_error` and stops downloading if it finds a watermark that it did not write for a
  segment from its own running time, or unknown watermarks in three rounds. It never downloads a segment twice.
- **Cost:** The error lasts until a restart.
- **Test:** `ReplicatorTest.GatewaysWithOneIdReportItAndStopCopyingEachOther` and
  `RestoredArchiveAndDiskBypassAreNotTakenForAnotherGateway`.
- **Failed attempts:** With detection alone, the gateway that had not noticed downloaded one segment again after each of the
  other's uploads.
