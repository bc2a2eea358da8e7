# A restart reset the age of the archive backlog

- **Found by:** an independent test of the operator's tools.
- **Symptom:** `vuora_archive_backlog_seconds` fell from 13 to 1 during an outage, which would clear its alert.
- **Cause:** The age counted from the process's start.
- **Fix:** During an outage, `DATA/archive_backlog_time.v1` holds the backlog's start time.
- **Cost:** One small write at an outage's start. A disk that refuses it still resets the age, and has its own error.
- **Test:** `LedgerServiceTest.RestartKeepsTheAgeOfTheArchiveBacklog`.
