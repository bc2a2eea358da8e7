# A template copy of the PostgreSQL archive counted as current

- **Found by:** an independent test of session control.
- **Symptom:** After a restore with `CREATE DATABASE ... TEMPLATE`, a gateway that had missed a revocation served without it.
- **Cause:** The stamp had the server's start time and the row's `xmin`, which such a copy keeps.
- **Fix:** The stamp includes the database's OID.
- **Cost:** The stamps of release 0.2.0 do not count for this release, nor the reverse. Each writes its own.
- **Test:** `test_copy_of_a_database_has_no_vote` in `tests/process/test_policy_durability.py`.
