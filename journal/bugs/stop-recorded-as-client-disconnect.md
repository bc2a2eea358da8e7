# A stopping gateway was recorded as its clients' disconnection

- **Found by:** An independent check of a recorded load. It explains K10 of the known bugs.
- **Symptom:** 3 of 9 moves were `client_disconnected`, with `connection_lost` frames.
- **Cause:** The desktop moved on the `FinalCheckpoint`, before it had read the `Close` behind it.
- **Fix:** It waits for the stream's next message, which is a `SessionUpdate` or that `Close`, for at most 300 ms.
- **Cost:** None, unless that message is lost.
- **Test:** `FrameOutcomesTest.StoppingGatewayCausesDrain`.
