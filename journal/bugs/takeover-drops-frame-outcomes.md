# The frames in transit at a takeover had no outcome

- **Found by:** An independent check of a recorded load.
- **Symptom:** Of 702 frames, 48 reached no client's callback, and 8 no callback at all.
- **Cause:** The gateway dropped frames silently after closing the flow, the desktop forgot the old client's unconfirmed
  frames, and the new client began at the activation.
- **Fix:** The gateway answers such a frame with a `LossNotice`, and forwards the departing client's last `ClientEnd`.
  The new client begins at the first frame since its own start that its predecessor cannot have had, at most 512 back.
  What a killed client never confirmed is `session_closed` at the desktop.
- **Cost:** None.
- **Test:** `FrameOutcomesTest.EveryFrameHasOutcomeAtOneClientInTakeover`, and `FrameOutcomesPropertyTest`.
