# A stalled watch of etcd went unnoticed for 25 minutes

- **Found by:** review of the streams that have no timeout.
- **Symptom:** behind a proxy that stopped forwarding the watch, the fleet list froze while `directory_connected` was
  true.
- **Cause:** TCP keepalives prove only that the next hop runs.
- **Fix:** lease renewals carry etcd's revision. If the watch stays behind it, a range request tells whether a change of
  the directory is missing, and the watch restarts.
- **Cost:** under 40 range requests a second in a fleet, and only if other programs write to the cluster.
- **Tests:** `test_blocked_resources.py::test_stalled_watch_of_etcd_is_restarted`.
