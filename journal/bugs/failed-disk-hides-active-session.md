# A failed disk made a streaming session look inactive

- **Found by:** independent test of the ledger.
- **Symptom:** `status --session` said "not active on any reachable gateway".
- **Cause:** the live state and the log entries shared one reply, so an error of the log discarded both.
- **Fix:** the log is read on another thread with a timeout, and its failure becomes a `history_warning`.
- **Cost:** none.
- **Tests:** `test_fleet_status.py::test_session_is_reported_while_its_gateway_cannot_read_its_log`.
