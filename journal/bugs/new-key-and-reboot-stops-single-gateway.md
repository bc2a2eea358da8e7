# A single gateway did not serve after a new key file and a reboot

- **Found by:** an independent test of the fixes to session control.
- **Symptom:** Its disk was intact, but it waited for `vuora policy accept`.
- **Cause:** It could not read the archive's rows under the old key, so nothing showed that its disk was not a restored one.
- **Fix:** A fleet of one saves a hash of the archive's rows and its table in `policy/archive_fingerprints.v1`. Unreadable rows
  that match it have no change that the table lacks. Trusting any disk was rejected, because a restored one would undo a
  revocation.
- **Cost:** One more small file write before a change is confirmed. The gateway still needs `vuora policy accept` if its last process
  died during a change, or was release 0.2.0. That release saves nothing that ties its disk to the archive's unreadable rows, so its
  current disk cannot be told from a restored one.
- **Test:** `test_only_gateway_with_a_new_key_serves_if_its_disk_matches_the_archive` in
  `tests/process/test_policy_durability.py`.
