# A gateway did not start on a read-only data disk

- **Found by:** an independent test of the operator's tools.
- **Symptom:** It exited with 3, although a running gateway tolerates such a disk.
- **Cause:** The start had to write the link `ledger/slots`.
- **Fix:** If the link cannot be written, the slot file is named after the directory's identity, by which queries and the
  next start find it.
- **Cost:** None.
- **Test:** `test_start_on_a_read_only_disk_keeps_the_slots_through_a_crash`.
