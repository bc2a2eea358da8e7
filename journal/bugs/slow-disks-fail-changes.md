# A fleet with slow disks answered 503 to every change

- **Found by:** an independent review of the fixes to session control, and a test of the operator's tools.
- **Symptom:** No change was confirmed if each peer needed over 1 s to save it.
- **Cause:** A slow disk had the timeout of a silent gateway.
- **Fix:** If no peer confirms in time, those that completed the handshake get up to 10 s.
- **Cost:** The 503 takes up to 10 s longer if every peer's disk has just hung.
- **Test:** `test_peer_with_a_slow_disk_confirms_a_change` in `tests/process/test_policy_partitions.py`.
