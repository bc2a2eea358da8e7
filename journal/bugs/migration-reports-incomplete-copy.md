# An incomplete archive passed for a whole one

**Found by.** Independent test of the operator's tools. Each query exited with 0.

| How it showed | Cause | Fix |
| --- | --- | --- |
| The new database was recreated during the copy: 5 of 19 sessions. | The copy resumed behind the lost rows. | It restarts when the target's identity changes. |
| The new SQLite file was overwritten in place, which keeps its identity (found by reading). | The same. | Each step counts in a marker of the target, and the copy restarts if the previous count is missing. |
| A data directory was copied to a new disk: 0 of 2 sessions. | It counted as a second installation. | It copies the archive if the log may have expired a file. |
| `status --session` was empty during a copy. | Only peers and `vuora ledger` checked for one. | The local history does too. |
| A dump of 0.2.0 was restored under stopped gateways: 16 of 17 sessions. | Their progress rows outlasted the restore. | A stop is void if the watermarks have shrunk. |

**Cost.** A restart of the target's server repeats an unfinished copy. A second installation from an old data directory gets the
first one's history. Each step of a copy takes one more transaction.

**Test.** `ArchiveMigrationTest.CopyRestartsIfTheTargetIsReplaced`, `CopiedDataDirectoryKeepsHistoryThatMayHaveExpiredFromItsLog`,
`CopyRestartsIfTheTargetIsOverwrittenInPlace`, `FleetLedgerTest.StopThatOutlastsARestoreCoversNoRange` and
`test_session_status_warns_until_the_previous_archive_is_copied`.
