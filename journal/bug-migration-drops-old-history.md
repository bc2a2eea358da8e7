# A change of the archive dropped history older than the log

**Found by.** Independent test of the operator's tools.

**How it showed.** A session of 40 days ago was missing after the move, with exit code 0.

**Cause.** Only the log was uploaded, and nothing recorded the previous archive.

**Fix.** `DATA/used_archives.v1` lists the files and databases that the gateway has used. It copies them in the background, and
queries fail until then. A first version listed only SQLite files. A URI is listed once it has worked, and a marker row tells a
new URI of the same data from a new database, so that neither a typo nor a failover blocks queries. For a data directory of
0.2.0, the gateway searches for SQLite files whose watermarks name its log files, and copies one that has more uploads on some
day than the archive. Still open: 0.2.0 records no URI at all, and a file's directory only in /dev/shm, so a change in the same
restart as the upgrade misses a database, or a file in an unrelated directory after a reboot. That start looks like one with a
wiped archive, so it is not refused.

**Cost.** A restart repeats an unfinished copy. After a move from PostgreSQL to SQLite, each host has the whole fleet's history.
One more archive write an hour.

**Test.** `ArchiveMigrationTest`, of which `KnownBugEarlierReleasesFileInAnotherDirectoryIsNotFoundAfterAReboot` is expected to
fail, and `test_move_to_postgres_keeps_history_that_only_sqlite_has`.
