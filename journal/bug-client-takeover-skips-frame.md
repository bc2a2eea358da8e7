# A takeover left one frame without an outcome at either client

- **Found by:** An independent test of the endpoint fixes.
- **Symptom:** 2 of 25 takeovers skipped a frame, which only the desktop reported.
- **Cause:** The desktop ignored a gateway's refusal that arrived before the epoch had ended.
- **Fix:** A refusal at any time in the epoch moves the successor's first index.
- **Cost:** None.
- **Test:** `DesktopSessionTest.NewClientBeginsAtFrameThatTheGatewayRefused`.
- **Open:** Frames that were sent to an offline predecessor have an outcome only at the desktop, as `session_closed`.
  One of 15 takeovers at 100 ms also skipped 12 `no_gateway` frames, which is not traced.
  `FrameOutcomesTest.KnownBugSuccessorOfOfflineClientLacksItsFirstOutcomes` shows the first case.
- **Rejected:** Starting the successor of a silent client at its own start. A predecessor that returned just after the
  takeover then also reported 32 of those frames as lost.
