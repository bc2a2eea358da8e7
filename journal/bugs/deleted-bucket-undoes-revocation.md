# Deleting a corrupt policy file undid its revocations

- **Found by:** independent tests of session control and of the operator's procedures (`deleted-bucket-counts-as-current`).
- **Symptom:** After the deletion that the error message advises, a fleet of one served the revoked session while its archive was
  down.
- **Cause:** The record in `/dev/shm` had only the last entry of the last push, which proves nothing about the other 61 files.
- **Fix:** It has the last merged change of each bucket. A table that lacks one is not current, even if an archive has answered.
- **Cost:** After a restore of both the disk and the archive to before a change, the gateway waits for `vuora policy accept`.
- **Test:** `test_deleted_bucket_file_needs_the_archive` in `tests/process/test_policy_durability.py`.
