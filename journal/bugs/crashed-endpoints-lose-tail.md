# With SQLite, the records of crashed endpoints were lost with the gateway's host

- **Found by:** the fault search (seed 414187).
- **Symptom:** Only the host's own log and archive had such a connection until an endpoint restarted.
- **Cause:** The urgent upload went only to the archive.
- **Fix:** `LedgerPusher` also sends those records to two other gateways, as it does the closed record of each connection
  whose client handed nothing over.
- **Cost:** Two peer calls for each batch. A gateway of release 0.2.0 stores no copy. [The
  mirror](host-lost-with-both-endpoints.md) covers the time until the gateway notices the crash.
- **Test:** `test_records_of_crashed_endpoints_reach_another_host`.
- **Failed attempts:** Copying only the urgent uploads failed that test, because the endpoints had confirmed every count
  before they crashed.
