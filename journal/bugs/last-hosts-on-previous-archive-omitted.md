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
started with the previous database after the copies was omitted. The check now continues for
`log_retention_days`, also at each change of the peers, and adds each gateway with a later run there.
A host with an empty disk that took over a gateway's id passed for its move. The copy is now repeated if the new archive lacks the newest
watermark of a gateway that has a later run in it.

Further independent tests, and a reading of that fix, found these omissions:

| Trigger | Cause | Fix |
| --- | --- | --- |
| A late gateway, with an SQLite file on either side | Only two databases were followed. With a file as the target, the announcement of any restart counted as a move. | Every source is followed. A run that the source has is no move. |
| A late gateway crashes before its first complete minute, or runs 0.2.0 | Its row, or the lack of one, was skipped, because it would have started a copy at each poll. | It stays in the list of remaining gateways after one copy. |
| A query within a minute of a replacement or of a late gateway's removal | Only the poll read the source. | A query runs the same check, and fails. |
| A replacement while the source is down | The watermark was not stored. | The last one seen is stored, and queries fail until the target has it or the source returns. A real move clears that by its first upload. |
| The source is down at one poll, before a late gateway starts | It was forgotten. | It is polled for the whole time. Queries skip it while the last poll has failed. |
| The target's role is restricted | The source was not followed, because the target records no progress. | A removal repeats the copy if the target lacks that gateway's newest watermark. |
| A fast clock is corrected | The copied, later progress passed for a move. | The latest progress of a run counts. |

**Rejected.** Copying each new upload at once makes every moved gateway copy the log of every other one, and still leaves a delay. Requiring the source
at every move would fail queries after each failover to a standby with a new URI.

**Cost.** While the check continues, each gateway reads both archives' progress once a minute, and so does each `vuora ledger`, which can wait 3 s for
a server that has just gone. Queries fail for up to a minute after a replacement. The previous archive must
outlast the removal of a gateway that never moved. A repeated copy is whole unless both are PostgreSQL.

**Limits.** The gateway notices a removal within 1 s, and only the local `vuora ledger` at once. What a gateway uploads after its
removal is copied within a minute of its stop, or 11 minutes of its crash. A replacement passes for a move if the source is down, and the target, such as
a dump, has the last watermark that a poll saw (`KnownBugUnseenUploadOfAReplacedGatewayIsOmittedIfTheDatabaseIsDown`). It also does so in a move from
PostgreSQL to each host's own file, where no other host can read the watermarks (`KnownBugUploadOfAReplacedGatewayIsOmittedInAMoveToSqliteFiles`). A restricted role repeats a copy only at a removal within `log_retention_days`.
A move to a recent dump does not check the keys of later uploads (`KnownBugLaterUploadWithAChangedKeyIsOmitted`), and another fleet that writes to the
source's tables is copied (`KnownBugGatewayOfAnotherFleetInTheSameTablesIsCopied`).

**Test.** `RemainingGatewayTest`, `LateGatewayTest`, `CopiedDatabaseTest` and
 `ArchiveMigrationTest.DumpDoesNotCoverAGatewayOfAnEarlierReleaseThatHasNotMoved`.
