# A restarted desktop started at an outdated frame index

- **Found by:** An independent check of a recorded load.
- **Symptom:** The client dropped up to 60 frames without a callback, and a static screen took 4 s to appear.
- **Cause:** The desktop took the index from a standby, which hears the client once a second.
- **Fix:** It holds its first grant until the client has reported its index in the new epoch, when no earlier frame can
  advance it.
- **Cost:** Up to one round trip to the client at a desktop's restart.
- **Test:** `FrameOutcomesTest.DesktopWithoutStateFileStartsAtTheClientsFinalIndex`.
