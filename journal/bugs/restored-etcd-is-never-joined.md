# Gateways never registered in a restored etcd

- **Found by:** independent test of third-party services.
- **Symptom:** with authentication, every call timed out after a snapshot restore, and the fleet split.
- **Cause:** a token holds a Raft index, for which etcd waits. Only an HTTP error discarded the token.
- **Fix:** two unanswered calls in a row discard it too.
- **Cost:** one authentication for each gateway after an outage of over 2 s.
- **Tests:** `test_directory.py::test_gateway_with_a_password_registers_in_an_emptied_etcd`, whose token hangs in the
  same way.
