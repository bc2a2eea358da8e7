# Hosts that were shut down cleanly counted as silent

- **Found by:** an independent test of the policy fixes.
- **Symptom:** After two of four hosts were shut down, the others refused new sessions.
- **Cause:** Only a refused probe showed that a peer had stopped, and the network went down before it.
- **Fix:** With etcd, SQLite and peers on other hosts, a gateway announces its stop to them. Release 0.2.0 ignores the field.
- **Cost:** Silent peers delay such a stop by 1 to 2 s. A peer that misses the announcement still depends on a refused probe.
- **Test:** `test_peer_that_stopped_cleanly_does_not_count_as_silent` in `tests/process/test_policy_partitions.py`, and `FleetTest.AnnouncedStopCoversOnlyOneDeparture`.
