# A log file with an unreadable sector was never restored or uploaded

- **Found by:** an independent test of the operator's tools.
- **Symptom:** Queries of the data directory failed for good.
- **Cause:** A file is read in one call, and only invalid bytes counted as damage.
- **Fix:** An archived file with an unreadable block is downloaded again, and then deleted. Of one that is not archived, the
  readable entries are uploaded, and the file stays because the error may pass.
- **Cost:** Such a file's readable entries are uploaded in each round.
- **Test:** `FaultyFileTest`.
