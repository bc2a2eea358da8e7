# `vuora_get_channel_backlog` kept failing after a reset

- **Found by:** An independent test of the C API.
- **Symptom:** 20 of 20 calls gave `VUORA_ERROR_CHANNEL_RESET`.
- **Cause:** Only a write cleared the reset.
- **Fix:** The backlog reports each reset once.
- **Cost:** None.
- **Test:** `SessionLifecycleTest.BacklogAndWriteEachReportResetOnce`.
- **Rejected:** Letting that call clear the write's error too. A progress display could then hide the reset from a
  writer in mid-file.
