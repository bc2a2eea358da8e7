# `simulate` dies of SIGBUS on a full disk

- **Found by** an independent test of the documented commands.
- **Cause:** a table's ring was a sparse mapped file, so a store could need a block that the disk lacked.
- **Fix:** the writer allocates the ring's blocks before it stores to them. The command names the cause and exits with 3.
  A copy-on-write file system can still need a new block for a store.
- **Cost:** about eight `posix_fallocate` calls for each part, on the writing thread.
- **Test:** `test_simulate_reports_a_full_disk`.
