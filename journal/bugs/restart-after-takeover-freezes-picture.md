# A desktop's restart just after a takeover froze the picture

- **Found by:** `FrameOutcomesPropertyTest` with overlapping faults, in 1 of 700 seeds.
- **Symptom:** The client waited for one index, and showed nothing more.
- **Cause:** An outdated report said that the client had no position. The desktop assumed its own next index, and kept
  that over the client's lower one.
- **Fix:** The client's first report replaces the assumption, and the desktop sends the missing notices.
- **Cost:** None.
- **Test:** `DesktopSessionTest.ReportsEarlierFramesIfAPredecessorHadJustActivatedTheClient`.
