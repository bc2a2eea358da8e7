# A replaced desktop's lost frames were `encoder_skipped` at the client (partly fixed)

- **Found by:** An independent test of the endpoint fixes. Release 0.2.0 repeated those indexes instead.
- **Symptom:** A second desktop started beside the first during a 4.5 s outage of their host. No statistic counted 247 lost frames.
- **Cause:** The successor marked all 512 indexes that it left to its predecessor as ticks without a change.
- **Fix:** It follows the predecessor's state file until its own activation, and reports the frames there as `desktop_restarted`.
  About 12 frames remain uncounted in the same case.
- **Cost:** A thread reads that file every 10 ms, for at most a minute.
- **Still open:** Frames that the predecessor submits after that activation, because the client has their outcomes by then; all of
  them on Windows, where the file is not read; and repeated indexes beyond the 512.
- **Test:** `FrameOutcomesTest.FramesOfOfflinePredecessorCountAsLost`, `LastFrameOfRunningPredecessorIsNoIdleTick`,
  `StateFileTest.SuccessorReadsFramesThatItsPredecessorSavesAfterTheTakeover`, and
  `KnownBugLastFramesOfRunningPredecessorCountAsIdleTicks` for what remains.
