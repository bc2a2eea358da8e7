# A change of the archive turned detected damage into wrong answers

**Found by.** Independent test of the operator's tools.

**How it showed.** A query refused a damaged account or minute before the move, and billed it with exit code 0 after it. A connection with a damaged
key was missing.

**Cause.** The copy read the account without the record that has its checksum, and computed a new checksum. It did not compare minutes with their
connection's bounds, and its inner join dropped minutes without a connection.

**Fix.** The copy counts all three as damaged rows, so queries fail until the operator discards the source. It copies an intact minute of a damaged
connection without an account. The download of one gateway's uploads checks the account too.

**Cost.** The copy decodes one more record for each row. A damaged connection stops the restore of a wiped log, as a damaged minute's record did.

**Limits.** The download of one gateway's uploads, which also serves a move to a recent dump, does not check keys or minutes.

**Test.** `ArchiveMigrationTest.CopyReportsADamagedAccountKeyOrMinute` and `SqlArchiveTest.DownloadsDetectAChangedAccount`.
