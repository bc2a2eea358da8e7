# `channel_order` misses bytes that never arrive

- **Found by** an independent reading of the checker.
- **Cause:** it judged only bytes that were read. A writer may be told that its last bytes are unacknowledged, and no table said which.
- **Fix:** the writer records what the session has acknowledged, and each such byte must have been read. The clause sets no
  time limit, because channels get only the capacity that video leaves.
- **Cost:** one more `channels` row for each acknowledgment. Earlier runs have no such rows, and are judged as before.
- **Test:** `FrameChecksTest.FailsAcknowledgedChannelBytesThatNeverArrive`.
