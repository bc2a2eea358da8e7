# Gateways with a password never registered in an emptied etcd

- **Found by:** independent test of third-party services.
- **Symptom:** `directory_connected` stayed false, also after a restart of the gateway.
- **Cause:** the stale token of restored-etcd-is-never-joined.md, and an empty etcd refuses to authenticate anybody.
- **Fix:** while authentication is disabled, the gateway logs a warning and sends no token.
- **Cost:** none.
- **Tests:** `test_directory.py::test_gateway_with_a_password_registers_in_an_emptied_etcd`.
