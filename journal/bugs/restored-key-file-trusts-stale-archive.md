# A host with an old key file served from stale archive rows

- **Found by:** an independent test of session control.
- **Symptom:** A host restored from before the key file's replacement accepted revoked tokens and the deleted key.
- **Cause:** Nothing cleared the stamps of the rows under the deleted key.
- **Fix:** A synchronized gateway marks the stamps under every key that it lacks as outdated.
- **Cost:** Two fleets with different keys that share one archive cancel each other's stamps.
- **Test:** `test_archive_follows_the_key_file_and_outdates_the_old_key` in `tests/process/test_policy_durability.py`.
