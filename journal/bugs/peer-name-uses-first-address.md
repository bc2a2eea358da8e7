# Only the first address of a peer's name was dialled

- **Found by:** independent test of the operator's tools.
- **Symptom:** a fleet with dual-stack names and IPv4 listeners never served.
- **Cause:** `resolve_address` returns one address.
- **Fix:** a call tries each address, starting with the one that last answered.
- **Cost:** a silent peer takes 1 s for each of its addresses.
- **Tests:** `test_blocked_resources.py::test_peer_calls_try_every_address_and_outlast_a_dns_outage`.
