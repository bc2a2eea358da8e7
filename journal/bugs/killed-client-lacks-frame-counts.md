# A killed client's last frames are not in the ledger

- **Found by:** The list of known bugs (K3).
- **Symptom:** The row had 1,742 of 1,797 shown frames, and said `may_lack_tail`.
- **Cause:** A client sends its counts once a second, and saved them only with each feedback.
- **Fix:** It saves them after each outcome, for its successor to hand over.
- **Cost:** One more record encoding for each frame.
- **Test:** `FrameOutcomesPropertyTest` checks that a `complete` record is exact.
  `KnownBugLedgerLacksLastFramesOfKilledClient` shows what remains.
- **Rejected:** An exact count without a restart. A client can die between showing a frame and sending anything, and its
  gateway sees the same either way.
