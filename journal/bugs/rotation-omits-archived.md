# `key rotate` did not say whether the archive had the new key

- **Found by:** a review of session control.
- **Symptom:** An operator could not know that only gateways had the key.
- **Cause:** The response was the key list, without the commit's result.
- **Fix:** The new key's row has `archived`.
- **Cost:** One more column.
- **Test:** `test_rotation_reports_whether_it_is_archived` in `tests/process/test_policy_partitions.py`.
