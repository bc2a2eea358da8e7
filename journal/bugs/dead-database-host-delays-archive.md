# Each write waited 3 s for a dead PostgreSQL host

- **Found by:** independent test of third-party services.
- **Symptom:** after a failover, the record of a crashed session took 4 s to reach the archive, and was lost with its
  host.
- **Cause:** each new connection tried the hosts in the order of the URI.
- **Fix:** a process tries the last primary's address first. TCP keepalives and a user timeout of 5 s end a write to a
  host that has died.
- **Cost:** a command is a new process, so `vuora ledger` still waits 3 s once.
- **Tests:** `PostgresConnectionTest.TriesASilentFirstHostOnlyOnce`.

## Why the reproducer still ends with an error

It also requires exit code 0 from a default query while the killed and wiped gateway is listed. The user gets exit code 3 and
"the result may lack the records of gateway 1 (...); if a gateway will not return, remove it from the gateways list, or pass --archive or
--data-directory to read only those". Either remedy then gave all 2,613,583 bytes that the host had, and `session end` took 0.03 s.

No rule can answer with 0 there and stay right. Take a second run that differs in two ways: a new session gets its first datagrams 10 ms
before the kill, and its ends crash too; and the disk is not wiped. The mirror's last update is the same, as are the archive, the
survivor's log and the refused connection. The query must therefore answer both runs alike. In the second, the gateway's slots hold a
connection that the answer omits without a `may_lack_tail` row, although a process crash loses nothing, and the same query gives another
total after the restart. That is `short-answer-in-archive-outage.md`, whose fix introduced this exit code.

| Option | Why not |
| --- | --- |
| Trust the mirror after a refused connection | With a kill during the stream, the slots held 3,305,823 bytes, and the archive and the mirror 3,299,055. A mirror also cannot tell a kill from a gateway that chose another mirror and died later. |
| Send nothing on a new connection until the mirror has confirmed it | A slow peer would delay each failover, and a gateway that is cut off from its peers could serve nobody. |
| Exit with 0 if the query names the gateway | Its own records are the ones that are missing. |
