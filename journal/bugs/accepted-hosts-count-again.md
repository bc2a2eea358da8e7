# Gateways that were accepted as gone counted as silent again

- **Found by:** an independent test of the policy fixes.
- **Symptom:** After `policy accept` and two replacements, one planned stop ended admission.
- **Cause:** A majority reset the acceptance, but the silent ids remained.
- **Fix:** The acceptance is [a set of ids](accept-disables-later-isolation.md).
- **Cost:** None.
- **Test:** `test_accepted_peers_stay_gone_after_the_fleet_has_grown` in `tests/process/test_policy_partitions.py`.
