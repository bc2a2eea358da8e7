# A clock step past 2043 made the log unreadable

- **Found by:** an independent test of the ledger's storage.
- **Symptom:** After 3 s in the year 2045, every query failed with "needs a later release", and the files were never
  uploaded.
- **Cause:** The encoder wrote any time, and the decoder refuses one past 2^61 ns.
- **Fix:** The ledger's clock continues from its last reading within that range. Readers of logs, slots and archives clamp
  the times that earlier releases stored.
- **Cost:** None.
- **Test:** `LogFormatTest.EntryFromAClockPastTheDecodersRangeGetsTheLatestValidTime`, and
  `test_clock_step_past_2043_leaves_a_readable_log`.
