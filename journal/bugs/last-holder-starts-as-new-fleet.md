# The last running gateway started as a new fleet after a wipe

- **Found by:** an independent test of session control.
- **Symptom:** With etcd, a wiped gateway whose peer had stopped earlier served with no revocations and a retired key.
- **Cause:** `policy_holders` shrank to the live members, and a set of empty disks passed for a new fleet.
- **Fix:** The key includes the former peers of `PolicyHolders`. An empty table is not current while the key exists.
- **Cost:** With PostgreSQL down, the last running gateway waits for its stopped peer after a restart. A new fleet on the etcd
  prefix of an old one needs `vuora policy accept`.
- **Test:** `test_last_host_in_etcd_does_not_pass_for_the_whole_fleet` in `tests/process/test_policy_durability.py`.
