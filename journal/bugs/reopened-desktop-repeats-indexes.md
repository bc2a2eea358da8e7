# A desktop that closed and reopened during its client's outage repeated indexes

- **Found by:** An independent test of the endpoint fixes.
- **Symptom:** The client showed 170 of the predecessor's indexes with the successor's bytes, and counted no lost frame.
- **Cause:** An orderly close removed the state file, and with it the next index, although the client had not confirmed it.
- **Fix:** The desktop marks such a close in the file, which then stays.
- **Cost:** A desktop whose client never returns leaves its 32 KiB file, by default for 30 days. A client that first reaches a
  gateway without the successor still gets its last outcomes there, and closes.
- **Test:** `StateFileTest.WriterKeepsTheFileWhileTheEndIsUnconfirmed` and
  `FrameOutcomesTest.DesktopThatReopensDuringOutageOfItsClientRepeatsNoIndex`.
