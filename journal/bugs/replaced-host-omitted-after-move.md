# After a move to SQLite files or a restricted role, a replaced host's last uploads are omitted (open)

**Found by.** Independent test of the archive fixes.

**How it shows.** Two of five gateways move. The others serve more sessions, crash, and restart with empty disks and the new `archive`, without
leaving the list of peers. `vuora ledger` exits with 0 and has 136 of 351 shown frames. The previous database has them all.

**Cause.** `poll_copied_archive` detects a replacement from the target's progress rows. Another host's file is unreadable, and a restricted role has no such rows.

**No fix was tried.** The new host's announcement of its run could start a copy, but a gateway that moves announces one too. With SQLite, each host would
then repeat the whole copy for each gateway that moves, and fail queries meanwhile. A restricted role also needs a stored record of that copy, or it would repeat without end.

**Workaround.** Remove the gateway from the list of peers before its replacement.

**Test.** `CopiedDatabaseTest.KnownBugUploadOfAReplacedGatewayIsOmittedInAMoveToSqliteFiles` and `RestrictedTargetTest.KnownBugUploadOfAReplacedGatewayIsOmitted`
are expected to fail.
