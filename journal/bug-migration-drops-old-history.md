# The move to PostgreSQL dropped history older than the log

- **Found by:** an independent test of the operator's tools.
- **Symptom:** A session of 40 days ago was missing after the move, with exit code 0.
- **Cause:** Only the log was uploaded, and nothing recorded the previous archive.
- **Fix:** `DATA/sqlite_archives.v1` lists the SQLite files that the gateway has used. It copies them into the current
  archive in the background, and queries fail until then.
- **Cost:** A restart repeats an unfinished copy. Release 0.2.0 keeps no such list, so a fleet that has already moved must
  run once more with each SQLite file. A move away from PostgreSQL still uploads only the log.
- **Test:** `ArchiveMigrationTest`, and `test_move_to_postgres_keeps_history_that_only_sqlite_has`.
- **Expected failure:** `ArchiveMigrationTest.KnownBugMoveFromPostgresOmitsItsHistoryWithoutAnError`.
