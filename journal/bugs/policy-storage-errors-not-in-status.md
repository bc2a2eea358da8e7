# Status omitted the policy table's storage errors

- **Found by:** an independent test of the operator's tools.
- **Symptom:** `disk_error` and `archive_error` were empty while the table could not be stored. A deleted policy directory was
  never created again, and a role without `CREATE` could not use its existing table.
- **Cause:** Status read only the ledger's errors. The directory was created only at the start, and every upload ran `CREATE TABLE
  IF NOT EXISTS`.
- **Fix:** Both fields include the policy's errors and timeouts. Each save recreates an emptied directory with the whole table,
  and the archive's table is created only if it is missing.
- **Cost:** None.
- **Test:** `test_emptied_policy_directory_is_reported_and_written_again` in `tests/process/test_policy_durability.py`.
