# Behind PgBouncer, gateways never wrote to a promoted standby

- **Found by:** independent test of the operator's tools.
- **Symptom:** after a failover, the archive stayed unavailable although the first host accepted writes.
- **Cause:** libpq judges `target_session_attrs` by the parameters of the login, which PgBouncer caches from its first
  server connection.
- **Fix:** a connection queries the role of each host in turn.
- **Cost:** one round trip for each connection.
- **Tests:** `test_archives.py::test_gateway_writes_to_a_server_that_pgbouncer_remembers_as_read_only`.
