# A gateway that lost etcd vanished from lists and broadcasts

- **Found by:** independent test of session control.
- **Symptom:** `session list` omitted its streaming sessions with exit code 0, and a confirmed `end` had not reached it.
- **Cause:** an expired lease was taken for a stopped gateway.
- **Fix:** a member that leaves the directory stays an unregistered peer until it refuses a probe or misses three.
  Status, lists, drains and broadcasts include such peers. A gateway without etcd announces itself to one random peer a
  second.
- **Cost:** a host that dies silently is reported as unreachable for about 6 s longer. A gateway that restarts without
  etcd becomes known to a given peer only after about a second for each member.
- **Tests:** `test_fleet_status.py::test_gateway_without_a_registration_is_listed_until_it_stops`.
