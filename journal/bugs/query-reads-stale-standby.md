# A query read a standby that had stopped replicating

- **Found by:** independent tests of the ledger and of the operator's tools (`ledger-reads-stale-standby`).
- **Symptom:** with the standby first in the URI, `vuora ledger` gave short totals and exit code 0.
- **Cause:** only writers asked for the primary.
- **Fix:** a reader of several hosts uses the primary. A URI with one host, or with `target_session_attrs`, reads what
  it names.
- **Cost:** such a query fails while no host is the primary.
- **Tests:** `PostgresConnectionTest.ReaderAcceptsAStandbyOnlyAsItsOnlyHost`.
