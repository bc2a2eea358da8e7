# A silent DNS server stopped session control and a drain

- **Found by:** independent test of the operator's tools.
- **Symptom:** with names in `peer_address`, an `end` failed after 20 s, and a stop took 29 s.
- **Cause:** each call resolved the name, with no timeout and no cache.
- **Fix:** peer calls and connections to the PostgreSQL primary use the endpoints' `HostResolver`, which keeps the last
  answer.
- **Cost:** the first call after a name has moved still goes to the old address.
- **Tests:** `test_blocked_resources.py::test_peer_calls_try_every_address_and_outlast_a_dns_outage`.
