# A change of the database lost the records of retired hosts

**Found by.** Independent test of the operator's tools.

**How it showed.** Three hosts were retired after the first gateway had copied the database, or after a dump: 34 of 39 sessions
remained, with exit code 0. Likewise, young gateways forgot a database that was down for seconds, with 3 of its 5 sessions.

**Cause.** A gateway skipped the copy if its own marker and log covered its own history. Nothing covered a gateway that never
started with the new archive.

**Fix.** With a recent marker, a gateway copies the log files that any gateway has extended since. It skips an unreachable shared
database only if the new one has its marker, and every stop that it saw in the previous one. It records those each hour and when
it stops.

**Cost.** Each gateway copies up to about two hours of the fleet's history, and queries fail meanwhile. A fleet that replaces a
failed database with an empty one or with SQLite must delete `DATA/used_archives.v1`, however young it is.

**Limits.** An unreachable database is still skipped if only a host that crashed for good had uploaded to it after the copy.
That looks like a failover to a standby, which must not block queries. They name that host until the operator removes it.

**Test.** `ArchiveMigrationTest.CopiesWhatARetiredGatewayUploadedAfterTheDatabaseWasCopied` and
`FailedDatabaseIsNeededIfAnotherGatewayHasUsedIt`.
