# A restarted desktop repeated frame indexes while connecting

- **Found by:** Independent tests of the C API and of the lab (static-screen-restart-fails-check).
- **Symptom:** Frames got the indexes 0 to 6 again. The lab, which kept the index, reported a static screen's last ticks
  as `desktop_restarted`.
- **Cause:** A desktop kept nothing of its numbering.
- **Fix:** `FramePositionStore` keeps the next index, the client's instance id and which of the last 1,024 ticks had no
  change. It uses 152 unused bytes of the state file, with a version and a checksum. A position that belongs to another
  client is discarded.
- **Cost:** A checksum of 152 bytes for each frame.
- **Test:** `FrameOutcomesTest.RestartedDesktopContinuesItsIndexesWhileConnecting` and
  `DesktopIgnoresStoredIndexOfAnotherClient`.
- **Rejected:** A fix for a desktop without its state file. `vuora_submit_frame` returns the index before any contact,
  when a restart looks like a first start. A reserved value for "no index" would break programs that use the index.
  `KnownBugDesktopWithoutStateFileRepeatsIndexesBeforeItsFirstGrant` shows what remains.
