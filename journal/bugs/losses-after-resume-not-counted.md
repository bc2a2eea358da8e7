# Frames that were lost around a client's pause were not counted

- **Found by:** Independent tests of a recorded load and of the C API (lost-frame-count-after-pause).
- **Symptom:** `handle_frame` reported 556 lost frames. The statistics and a `complete` ledger row had 0.
- **Cause:** `PictureMonitor` ignored losses and seconds for up to 10 s after a pause.
- **Fix:** That exemption is gone. Only the pause itself is not observed.
- **Cost:** The seconds in which a resumed laptop rejoins its network count as not smooth, and the frames of its sleep
  as lost.
- **Test:** `FrameOutcomesTest.CountsFramesThatAreLostAroundClientPause`,
  `PictureMonitorTest.CountsEveryLossButNoSecondOfSuspension`.
