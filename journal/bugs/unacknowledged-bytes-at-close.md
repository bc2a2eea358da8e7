# A writer could not learn that a close had lost its bytes

- **Found by:** The list of known bugs (K7).
- **Symptom:** Bytes that were unacknowledged at a close vanished, and `vuora_get_channel_backlog` only failed.
- **Cause:** Only a reset was reported to the writer.
- **Fix:** Each such channel gets a callback before `CLOSED`, and the backlog stays readable. Delivery itself cannot be
  promised: a restarted peer has lost the stream's beginning, and a close is limited to 10 s.
- **Cost:** None.
- **Test:** `SessionLifecycleTest.CloseReportsUndeliveredChannelBytes`,
  `ApiTest.ClosingSessionReportsUndeliveredDataAndAcceptsNoMore`.
- **Rejected:** An error from `vuora_destroy_session`, which is documented to fail only when it has freed nothing.
