# An end that crashed while its disk was blocked lost its newest counts

- **Found by:** a review of [the wait for the state file](crash-after-submit-repeats-index.md).
- **Symptom:** The restart handed over older counts, and a desktop repeated frame indexes.
- **Cause:** After a wait of 50 ms, the changes were only in the process's memory.
- **Fix:** From that timeout until the writer has caught up, the session's thread writes each change to a file in `/dev/shm`.
  A restart copies it into the state file.
- **Cost:** One 32 KiB file replacement in memory for each change meanwhile. After such a crash without a restart, the file stays
  until the host restarts.
- **Test:** `StateFileTest.SuccessorHasTheChangesThatABlockedDiskLacks`.
- **Remains:** Windows frees shared memory with its last handle, so it has no such copy
  (`StateFileTest.KnownBugSuccessorWithoutABackupLacksTheChangesThatABlockedDiskLacks`).
