# A damaged run got a verdict

**Found by.** Independent test of the documented commands.

**How it showed.** `check` exited with 0 or 1 for a run that lacked a table, and with 3 (invalid) for a sound run on a
read-only mount. `export` and `report --plot` exited with 0 for an interrupted run.

**Cause.** An absent or empty table read as one without rows, and a failed write of the summary became exit code 3.

**Fix.** A finished run records the XXH3 checksum of each input and table, which every reader verifies. `check` does not
rewrite an equal summary, and exits with 2 after the verdict if it cannot write another. `export` and `report --plot` exit
with 3 for an unfinished run.

**Cost.** Each command reads all tables once more. Runs of earlier releases have no checksums, so damage to them stays
undetected.

**Test.** `RunDirectoryTest.DetectsChangedMissingAndAddedTables`, `CheckTest.PrintsVerdictIfSummaryCannotBeWritten` and
`FailsExportOfUnfinishedRun`.
