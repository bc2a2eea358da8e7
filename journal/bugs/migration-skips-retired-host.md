# A change of the database lost the records of retired hosts

**Found by.** Independent test of the operator's tools.

**How it showed.** Three hosts were retired after the first gateway had copied the database, or after a dump: 34 of 39 sessions
remained, with exit code 0. Likewise, young gateways forgot a database that was down for seconds, with 3 of its 5 sessions.

**Cause.** A gateway skipped the copy if its own marker and log covered its own history. Nothing covered a gateway that never
started with the new archive.

**Fix.** With a recent marker, a gateway copies the log files that any gateway has extended since. It skips an unreachable shared
database only if the new one has its marker, and every stop that it saw in the previous one. It records those each hour and when
it stops. That still skipped a database to which only a host that crashed for good had uploaded after the copy. The gateway now also
records each other gateway's newest watermark, which the new database must have, and the running gateways, each of which must have
stopped in it or used it.

**Cost.** Each gateway copies up to about two hours of the fleet's history, and queries fail meanwhile. A fleet that replaces a
failed database with an empty one or with SQLite must delete `DATA/used_archives.v1`, however young it is. So must one that
changes the URI to a standby after it has lost a gateway's host together with the primary, because the standby may lack that host's
last uploads. A URI that lists both servers never changes.

**Limits.** A host that started after every other gateway's last record of the database, uploaded after the copy and crashed for good is
still missed if that database is down. The list and the new database then equal those after a failover to a complete standby,
which must not block queries.

**Test.** `ArchiveMigrationTest.CopiesWhatARetiredGatewayUploadedAfterTheDatabaseWasCopied` and
`FailedDatabaseIsNeededIfAnotherGatewayHasUsedIt`, and `CopiedDatabaseTest`, whose
`KnownBugUploadOfAGatewayThatStartedUnseenIsOmitted` is expected to fail.
