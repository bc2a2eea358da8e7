# A disk that completed no write was not reported

- **Found by:** independent test of the ledger.
- **Symptom:** after 30 s on a frozen file system, `disk_error` was empty and the log silent.
- **Cause:** only a write that returned had an outcome.
- **Fix:** a log write or an SQLite statement that has run for 10 s is the current error. At a stop, the archive's 3 s
  start once the disk has returned.
- **Cost:** none.
- **Tests:** `test_blocked_resources.py::test_frozen_disk_is_reported`.
