# A wiped gateway lost its table after the key file's replacement

- **Found by:** an independent test of session control.
- **Symptom:** A gateway that was wiped within a minute of the replacement served with an empty table.
- **Cause:** A reload started no upload under the new key, and an archive with only another key's rows passed for a new one.
- **Fix:** A reload starts an upload, which repeats until it succeeds. An archive whose table is damaged or under other keys does
  not count as an answer.
- **Cost:** A new fleet with a new key on an old fleet's archive needs `vuora policy accept`.
- **Test:** `test_archive_follows_the_key_file_and_outdates_the_old_key` in `tests/process/test_policy_durability.py`.
