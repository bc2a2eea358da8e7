# A crash just after a submit repeated that frame's index

- **Found by:** An independent test of the endpoint fixes.
- **Symptom:** In 40 of 60 such restarts, a frame from before the first grant had the index that the client had just
  shown.
- **Cause:** The state file was written on another thread, after the frame had left. By the code, a client's feedback
  also left before its counts were in the file, although the gateway takes it as proof of a copy. Release 0.2.0's mapping
  had no such gap.
- **Fix:** A session waits for the writer before each send, and before it returns an index.
- **Cost:** A handoff between two threads for each frame and feedback. One wait takes at most 50 ms, and all take at most a
  quarter of the time. [A copy in memory](crash-on-blocked-disk-loses-counts.md) covers a slower disk or writer.
- **Test:** `ApiTest.StateFileHasFrameIndexBeforeTheCallerDoes` and
  `EndpointLoopTest.CallsSendHandlerForEachMessageAndDatagram`.
- **Rejected:** An index that is stored ahead. The client would report frames that never existed.
