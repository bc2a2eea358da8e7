# Timed-out statements used up PostgreSQL's connections

- **Found by:** independent test of third-party services.
- **Symptom:** while commits waited for a stopped synchronous standby, six gateways filled 100 connections in under a
  minute.
- **Cause:** a server process that waits for a lock or a standby does not notice its closed socket.
- **Fix:** a timeout sends a cancel request before it closes the connection.
- **Cost:** up to 0.5 s more for each timeout. A cancelled commit is on the primary's disk and not yet on the standby.
  Its writer counts it as failed.
- **Tests:** `PostgresConnectionTest.TimedOutStatementReleasesItsServerProcess`.
