# An interrupted `search` keeps seeds that have not failed

- **Found by** an independent test of the documented commands.
- **Cause:** the signal ended each seed's process before it removed its directory.
- **Fix:** SIGINT, SIGTERM and SIGHUP are deferred until the running seeds have finished and their failures are printed.
- **Cost:** an interruption takes as long as one seed.
- **Test:** `test_interrupted_search_leaves_no_directory_of_a_passing_seed`.
