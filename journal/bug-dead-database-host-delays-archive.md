# Each write waited 3 s for a dead PostgreSQL host

- **Found by:** independent test of third-party services.
- **Symptom:** after a failover, the record of a crashed session took 4 s to reach the archive, and was lost with its
  host.
- **Cause:** each new connection tried the hosts in the order of the URI.
- **Fix:** a process tries the last primary's address first. TCP keepalives and a user timeout of 5 s end a write to a
  host that has died.
- **Cost:** a command is a new process, so `vuora ledger` still waits 3 s once.
- **Tests:** `PostgresConnectionTest.TriesASilentFirstHostOnlyOnce`.

The reproducer also expects a default query to succeed while the killed gateway is listed, which now fails. With `--archive` and
the survivor's data directory, it finds every byte. Trusting the gateway's mirror instead would be unsound:

- A refused connection does not show that the disk is gone. With a kill during the stream, the slots held 3,305,823 bytes, and
  the archive and the mirror 3,299,055.
- A connection or a handover of the last 75 ms would be missing without a `may_lack_tail` row.
- A mirror cannot tell a kill from a gateway that chose another mirror and died later.
