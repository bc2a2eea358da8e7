# A silently dropped stream was replaced only after 26 s, and hid a close

- **Found by:** independent test of the changes to paths and rates.
- **Symptom:** 9 of 11 clients needed 26 s, not the 13 s of the keepalives, and most sessions then moved twice. A client missed a
  desktop's close in that time.
- **Cause:** A write suspends the keepalives, and `TCP_USER_TIMEOUT` starts again from that write. `SessionEnd` travelled only on
  the stream.
- **Fix:** A Linux client reads the age of the last acknowledgment each second, and replaces a stream that has had none for 6 s
  while UDP passed. A desktop whose client runs but does not answer repeats its losses and `SessionEnd` in datagrams.
- **Cost:** One `getsockopt` a second for each connection. A desktop's close takes 0.2 s longer with a client of release 0.2.0.
- **Test:** `StreamReplacementTest.ReplacesSilentlyDroppedStreamsOnce` and `ClientWithDeadStreamsLearnsOfCloseAndOfEveryIdleTick`,
  and their counterparts in `tests/process/test_path_faults.py`.
