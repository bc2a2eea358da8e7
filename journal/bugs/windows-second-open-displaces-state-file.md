# On Windows, a second open lost counts and repeated frame indexes (partly fixed)

- **Found by:** the fixes of the [refused open](refused-open-displaces-state-file.md) and of the
  [successor's indexes](takeover-repeats-shown-indexes.md), which covered only POSIX.
- **Symptom:** Under Wine, a running end saved frame 100 after a second open. A restart continued at index 11, and the successor read no position.
- **Cause:** The second end renames the held file, and nothing returned to that name or read it.
- **Fix:** The successor reads the renamed file, with a new handle each time, so that its owner can still remove it. The `.held`
  file holds that name until the admission, and a start that finds it renames the file back. `.predecessor` is a link to `.held`.
- **Cost:** One small file during a takeover.
- **Rejected, not tried:** A hard link to the state file, as on POSIX. Windows can refuse to remove a name of a mapped file, and a link
  that outlasts the admission would discard the successor's records.
- **Remains:** The first end removes its renamed file when it closes, even with unstored records
  (`KnownBugRestartWithoutLinksLacksTheChangesSinceASecondOpen`). A restart reads `.predecessor` only if that end has crashed.
  Windows has no `ReplacementMarker`. None of this has run on real Windows.
- **Test:** `test_frame_position_survives_a_second_open` in `tests/process/windows_examples.py`.
