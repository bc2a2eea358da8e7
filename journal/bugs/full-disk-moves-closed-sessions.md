# A full disk moved closed sessions to the current minute

- Found by: an independent test of the ledger.
- Symptom: With log and archive on one full disk, `--to` lacked a closed session, also after a restart.
- Cause: The slots share one minute, and the queued entries with the right minute were only in process memory.
- Fix: Before the minute changes, the unsaved entries go to a file in shared memory, which queries and the next start
  read. A minute in each slot would not have covered open connections.
- Cost: Up to about 10 MB of `/dev/shm`, and one write a minute.
- Test: `test_unsaved_entries_keep_their_minute`.
