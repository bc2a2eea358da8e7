# One monitor's keyframe discarded those of the others

- **Found by:** An independent test of the core.
- **Symptom:** With four monitors, one keyframe request caused about 300 grants and froze a monitor for up to 21 s.
- **Cause:** The queue took every keyframe as a replacement of all earlier frames. The later keyframes of an answer also
  counted as overload and as a standing queue, each of which caused the next grant.
- **Fix:** `ChainDetector` recognizes several reference chains, and the keyframes of one answer. These supersede
  nothing, count as granted, and delay the next grant until they have started.
- **Cost:** None for one monitor. In a storm, the newest keyframe still replaces the queue.
- **Test:** `FrameQueueTest.KeepsEveryMonitorsAnswerToOneGrant` and `KeyframeKeepsTheFramesOfOtherMonitorsIfItIsOnTime`.
- **Failed attempts:** Keeping the keyframes alone left freezes of 5 s, because the deltas behind them asked for
  recovery.
