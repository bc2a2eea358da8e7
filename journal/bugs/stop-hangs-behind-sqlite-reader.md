# A reader of the SQLite archive blocked queries and the stop

- **Found by:** independent test of third-party services.
- **Symptom:** while another program read the archive, `vuora ledger` failed, and a peer's query kept the gateway from
  exiting.
- **Cause:** the gateway's waiting commit held the PENDING lock, which excludes new readers. The stop joined queries
  that nothing cancelled.
- **Fix:** a writer waits for readers before its transaction, and releases its lock every 0.5 s. A stop cancels peers'
  queries, and a stop that is blocked for any reason ends the process after 28 s.
- **Cost:** one more lock for each transaction. A reader that starts within a transaction fails its commit after 5 s,
  and the upload is repeated.
- **Tests:** `SqliteConnectionTest.WriterThatWaitsForAReaderLetsOtherReadersPass`,
  `test_blocked_resources.py::test_stop_cancels_a_peers_query_of_a_locked_archive`.
