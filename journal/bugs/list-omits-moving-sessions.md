# The session list omitted a moving session

- **Found by:** independent test of session control.
- **Symptom:** about 1% of the lists during drains lacked one session.
- **Cause:** the gateways' snapshots are not simultaneous, so the session was a standby in one and gone from the other.
- **Fix:** a list merges two rounds, and continues for up to 0.5 s while a session has a standby and no primary. `status
  --session` waits in the same way.
- **Cost:** a list takes at least twice as long, and may include a session that closed during the request.
- **Tests:** `test_fleet_status.py::test_every_list_has_the_sessions_of_a_draining_gateway`, which meets the race only
  in some runs.
