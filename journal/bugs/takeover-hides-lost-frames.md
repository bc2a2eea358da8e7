# A replaced desktop's lost frames were `encoder_skipped` at the client (partly fixed)

- **Found by:** An independent test of the endpoint fixes. Release 0.2.0 repeated those indexes instead.
- **Symptom:** A second desktop started beside the first during a 4.5 s outage of their host. No statistic counted 247 lost frames.
- **Cause:** The successor marked all 512 indexes that it left to its predecessor as ticks without a change.
- **Fix:** It follows the predecessor's state file until its own activation, and reports the frames there as `desktop_restarted`.
  About 12 frames remain uncounted in the same case.
- **Cost:** A thread reads that file every 10 ms, for at most a minute.
- **Second fix:** At its activation, the successor writes a `ReplacementMarker` to `/dev/shm` and reads the file once more. The
  predecessor's next submission fails, and it closes as `replaced`. That costs an `open` call for each frame, and 5 to 50 ms at a
  takeover. A file lock was rejected, because it can block on NFS. The test is `tests/process/test_desktop_takeover.py`.
- **Still open:** Later frames if the two desktops share no `/dev/shm`; one frame if the predecessor stalls inside a submission; later
  frames on Windows; and repeated indexes beyond the 512.
- **Test:** `FrameOutcomesTest.FramesOfOfflinePredecessorCountAsLost`, `LastFrameOfRunningPredecessorIsNoIdleTick`,
  `StateFileTest.SuccessorReadsFramesThatItsPredecessorSavesAfterTheTakeover`, and
  `KnownBugLastFramesOfRunningPredecessorCountAsIdleTicks` for what remains.
