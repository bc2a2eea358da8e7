# An outage of a tunnelled client's link moves its session (open)

- **Found by:** independent test of the C API.
- **Symptom:** 13 of 16 outages of 1.6 s or more moved the session, and their frames were lost as `gateway_failed`.
- **Cause:** after the outage, another gateway answers while the primary's stream is still in TCP's back-off.
- **Not fixed:** a later failure report is not enough, because the desktop also leaves a primary that does not hear the
  client. Waiting for the back-off would freeze the picture for as long again as the outage.
- **Test:** `tests/process/test_path_faults.py`, `test_outage_of_tunnelled_clients_link_moves_no_session`, expected to fail.
