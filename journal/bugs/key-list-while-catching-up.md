# A gateway that was catching up listed a retired key as signing

- **Found by:** an independent test of session control.
- **Symptom:** `vuora key list` on a wiped gateway exited with 0 and showed only the key file's key.
- **Cause:** The route did not require a current table.
- **Fix:** It returns 503. So does a rotation on such a gateway, whose response is that list.
- **Cost:** None.
- **Test:** `test_last_host_in_etcd_does_not_pass_for_the_whole_fleet` in `tests/process/test_policy_durability.py`.
