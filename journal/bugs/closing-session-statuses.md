# A closing session returned wrong statuses

- **Found by:** Two independent tests of the C API (also read-never-ends-in-close-callback).
- **Symptom:** Input got `QUEUE_FULL`, and channel bytes that were never sent got `OK`. A read inside the `CLOSED` event
  never got `VUORA_ERROR_CLOSED`.
- **Cause:** The API checked only whether the close was complete, or whether the thread had ended.
- **Fix:** Every sending function gives `VUORA_ERROR_CLOSED` once the session is closing, and a read does once the
  channels have closed.
- **Cost:** None.
- **Test:** `ApiTest.ClosingSessionReportsUndeliveredDataAndAcceptsNoMore`.
