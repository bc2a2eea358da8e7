# A blocked or truncated state file stopped or killed the application

- **Found by:** an audit of robustness (truncation) and an independent test of the C API (a frozen file system).
- **Symptom:** Truncation raised `SIGBUS`, and a frozen file system froze the picture.
- **Cause:** The session's thread wrote to a mapping of the file.
- **Fix:** The session writes to private memory. After each iteration of its loop, `StateFileWriter` passes any change to a
  thread that writes the whole file with `pwrite`, which also repairs it. A default file with a wrong size is resized at the
  next start.
- **Cost:** One thread and one descriptor for each session. A crash loses the changes that the thread has not written yet,
  so [each send waits for it](crash-after-submit-repeats-index.md).
  The lab's endpoints keep the mapping, because thousands share a process.
- **Test:** `test_truncated_state_files_do_not_kill_the_application`, and `StateFileTest`.
