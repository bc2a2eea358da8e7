# A blocked standard error stopped revocations, and audit lines were dropped

- **Found by:** independent test of session control; the dropped lines were a known issue.
- **Symptom:** with a paused log reader, tokens, revocations and then `/healthz` hung. Connection events past 100,000
  were dropped.
- **Cause:** audit and log lines were written on the calling thread, and the only queue was in memory.
- **Fix:** all lines pass through `LogQueue`, which has a thread and a backlog on disk that outlives a stop, and a crash for lines older than about 2 s. A request
  waits up to 200 ms for its audit line, and not at all once the output is that far behind.
- **Cost:** one thread. Lines are still dropped and counted once 1 GB (about 5 million lines) waits, or if the disk
  fails too: with finite storage, the only alternative is to block revocations.
- **Tests:** `LogQueueTest`, whose `KnownBugDropsLinesBeyondTheBacklogsLimit` is expected to fail, and
  `test_blocked_resources.py::test_blocked_standard_error_stops_no_request_and_loses_no_audit_line`.
