# Tables behind a symbolic link were reported missing

**Found by.** Independent test of the changes to the endpoints and tools.

**How it showed.** `check` exited with 2 after `tables` had moved to another disk. It came with the fix in
`damaged-run-gets-verdict.md`.

**Cause.** Verification listed files as removal does, without following links.

**Fix.** Verification follows them.

**Cost.** None.

**Test.** `RunDirectoryTest.AcceptsTablesBehindSymbolicLink`.
