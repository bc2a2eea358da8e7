# A change of the database omitted what the last hosts on the previous one uploaded

**Found by.** Independent test of the operator's tools.

**How it showed.** Two gateways had moved, and the third was lost and removed from the list. Both databases were up. A time range fell
from 1,075 to 137 shown frames, with exit code 0.

**Cause.** Only a gateway that moved later copied the later uploads, and the last one has no successor.

**Fix.** A complete copy records the gateways that had not stopped in its source. The copy is repeated when one of them is removed from
the list of peers, or has been stopped for 2 minutes, without having used the new archive. Queries fail from the removal until then. While it is
listed, they ask it, so nothing is copied. A gateway of release 0.2.0 gets an empty progress row, so that the watermarks in a dump do
not cover it while it is down.

An independent test of that fix found two faults. After a move to B and back, B's copied progress rows counted as gateways that still used
it, so a later retirement failed every query once B was dropped. Any later progress in the new archive now counts as a move. And a gateway that
started with the previous database after the copies was omitted. Between two PostgreSQL databases, the check now continues for
`log_retention_days` or until the previous one is down, also at each change of the peers, and adds each gateway with a later run there.
A host with an empty disk that took over a gateway's id passed for its move. The copy is now repeated if the new database lacks the newest
watermark of a gateway that has moved. Until the next check, for up to a minute, queries still omit those uploads, and they stay omitted if the
previous database is down by then. The test is `CopiedDatabaseTest.UploadsOfAGatewayThatIsReplacedUnderItsIdAreCopied`.

**Rejected.** Copying each new upload at once makes every moved gateway copy the log of every other one, and still leaves a delay.

**Cost.** While the check continues, each gateway reads both archives' progress once a minute. The previous archive must
outlast the removal of a gateway that never moved. A repeated copy is whole unless both are PostgreSQL.

**Limits.** The gateway notices a removal within 1 s, and only the local `vuora ledger` at once. What a gateway uploads after its
removal is copied within a minute of its stop, or 11 minutes of its crash. If either archive is an SQLite file, a gateway that starts
with the previous one after the copy is covered only if it moves, or another one moves after it. A restricted role repeats no copy.

**Test.** `RemainingGatewayTest`, `CopiedDatabaseTest.UploadsOfAGatewayThatStartsWithItAfterTheCopyAreCopied` and
 `ArchiveMigrationTest.DumpDoesNotCoverAGatewayOfAnEarlierReleaseThatHasNotMoved`.
