# A desktop that replaced a running one repeated its indexes

- **Found by:** An independent test of the endpoint fixes.
- **Symptom:** The successor reported 8 indexes as `no_gateway` that the client showed with the predecessor's bytes.
- **Cause:** The stored index is read once, and the predecessor continues until a gateway replaces it.
- **Fix:** A desktop that found its state file in use skips 512 indexes if it submits before it knows the client's position.
- **Cost:** The client gets `encoder_skipped` for the unused ones, and so also for the predecessor's frames after the successor's
  activation, which only that desktop reports as lost. Indexes still repeat if the predecessor submits over 512 more frames.
- **Test:** `FrameOutcomesTest.DesktopThatSubmitsBesideRunningPredecessorRepeatsNoIndex`, and
  `KnownBugLastFramesOfRunningPredecessorCountAsIdleTicks` for what remains.
