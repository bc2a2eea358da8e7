# A gateway on PostgreSQL omitted the peers on SQLite

- Found by: an independent test of the operator's tools.
- Symptom: The moved gateway gave a short total with exit code 0.
- Cause: With PostgreSQL, no peer was asked.
- Fix: A query asks every gateway. One that writes to the same archive, by the identity that both read from it, sends
  only its unarchived entries.
- Cost: A query needs the key file, and fails while a crashed gateway may hold a part of its time range.
- Test: `test_gateway_on_postgres_includes_the_peers_on_sqlite`.
