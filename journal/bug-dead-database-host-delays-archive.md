# Each write waited 3 s for a dead PostgreSQL host

- **Found by:** independent test of third-party services.
- **Symptom:** after a failover, the record of a crashed session took 4 s to reach the archive, and was lost with its
  host.
- **Cause:** each new connection tried the hosts in the order of the URI.
- **Fix:** a process tries the last primary's address first. TCP keepalives and a user timeout of 5 s end a write to a
  host that has died.
- **Cost:** a command is a new process, so `vuora ledger` still waits 3 s once.
- **Tests:** `PostgresConnectionTest.TriesASilentFirstHostOnlyOnce`.
