# Dropped ticks caused a loop of keyframes

- **Found by:** An independent check of recorded traffic.
- **Symptom:** An encoder that dropped ticks while it repaid a keyframe got only keyframes, at 2 to 10 fps.
- **Cause:** A dropped tick made the picture stale at once, and the granted keyframe caused the next drops.
- **Fix:** The grant waits until no tick has followed for 100 ms, or for 600 ms after a keyframe.
- **Cost:** A dropped last change of a static screen appears that much later.
- **Test:** `VideoFlowTest.DroppedTicksNeedAGrantOnlyIfNoFrameFollows`.
