# A change of the archive dropped history older than the log

**Found by.** Independent test of the operator's tools.

**How it showed.** A session of 40 days ago was missing after the move, with exit code 0.

**Cause.** Only the log was uploaded, and nothing recorded the previous archive.

**Fix.** `DATA/used_archives.v1` lists the files and databases that the gateway has used. It copies them in the background, and
queries fail until then. A first version listed only SQLite files. A URI is listed once it has worked, and a marker row tells a
new URI of the same data from a new database, so that neither a typo nor a failover blocks queries. For a data directory of
0.2.0, the gateway searches for SQLite files whose watermarks name its log files, and copies one that has more uploads on some
day than the archive.

0.2.0 records no URI at all, and a file's directory only in /dev/shm, so a change in the same restart as the upgrade still missed
a database, or a file in an unrelated directory after a reboot. That start was first accepted, because it looks like one with a
wiped archive. But a wiped archive lacks the same history. The first connection after the upgrade now checks, before any upload,
that the archive has an upload of this gateway. If not, and the log may have expired a file, queries fail until the gateway has
started with the previous archive, which lists it for the copy, or until the operator deletes the list.

That check first missed a new archive that had older uploads of this gateway id, and one whose tables another gateway had created
if the log was empty. The archive must now have the watermark of a file that the log had at the upgrade. For an empty log, it must
have uploads of this gateway and no watermarks, which only a gateway that used it until its last file expired leaves.
That refused the plain upgrade of a gateway that never had a session, as an independent test showed. An archive without any connection
therefore passes too, unless the table `ledger_origin` shows that this release created it. An empty one of another 0.2.0 gateway passes wrongly.

The result is saved before the first upload, after which a crash would have hidden it. A previous database is no longer discarded
because the new archive is down. A reader of the code found both.

That check was skipped if the gateway was younger than half of `log_retention_days`, because its log had all of its own history, or if the search
had found any file. A retired gateway's records were then omitted: with release 0.2.0 as the previous program, 2 of 4 sessions remained in both cases.
Every upgraded data directory is now checked, unless a found file has the newest log file. An SQLite target must have the end of the log too, which
detects a return to a leftover file. A young gateway without any upload is accepted only by tables that an earlier release created, and only if its log
files span under 10 minutes, so that a crash before the first upload does not refuse the plain upgrade.

**Limits.** Both have a `KnownBug` test in `YoungGatewayTest`, and need the same state on every remaining gateway:

- A gateway with at most about an hour of log moves to an archive that an earlier release created. Its data directory and that archive equal those after
  a crash before the first upload, and refusing that would keep stored data from opening.
- A gateway has had no session since it left an SQLite file that is still there. Its files equal those of a plain move from that file.

A gateway without any session also makes no check if an earlier release's SQLite file is beside it, because those that shared the file copy it. A stale
dump of the previous database passes as that database (`KnownBugStaleDumpOfThePreviousArchiveIsAccepted`).

**Cost.** A restart repeats an unfinished copy. After a move from PostgreSQL to SQLite, each host has the whole fleet's history.
One more archive write an hour. A change in the upgrade is refused even if no gateway was ever retired, because release 0.2.0 records no former
peers, and so is an upgrade together with a wiped archive. The refusal also hits an old gateway that never had a session while others had, or has been idle for the log's whole retention while
`archive_retention_days` keeps its watermarks: neither data directory shows that the archive is unchanged.

**Test.** `ArchiveMigrationTest`, `UnlocatedArchiveTest`, `YoungGatewayTest` and `test_move_to_postgres_keeps_history_that_only_sqlite_has`.
