# The fleet counted a session twice after a failover

- **Found by:** independent test of status and metrics.
- **Symptom:** `active_sessions` was 2 for 9 s, with one session.
- **Cause:** it was the sum of the gateways' counts, and a gateway that is cut off keeps its epoch.
- **Fix:** summaries carry the session ids, and the total and the tolerated failures count each once.
- **Cost:** a few bytes for each session in a summary.
- **Tests:** `test_fleet_status.py::test_session_with_two_primaries_counts_once`.
