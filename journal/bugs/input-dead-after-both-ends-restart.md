# Input stayed dead after both ends restarted

- **Found by:** an independent test of the C API, in 3 of 3 runs.
- **Symptom:** After an earlier move, the desktop crashed while a new client connected, and restarted. Both ends were
  `ACTIVE` and video flowed, but none of 118 input events arrived in 12 s.
- **Cause:** The client had stored the old desktop's state, with an epoch that it never entered. The new desktop continued from
  the client's epoch, so its state looked outdated, and the client never took its input stream id.
- **Fix:** Another instance's state counts as outdated only if it is also below the client's own epoch. That admits a delayed state
  of the predecessor for slightly longer, so the client applies the primary's last state again when it authenticates that desktop.
- **Cost:** One `DesktopState` for each connection.
- **Test:** `SessionLifecycleTest.AppliesInputIfTheDesktopRestartsBeforeItActivatesANewClient`.
