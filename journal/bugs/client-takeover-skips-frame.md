# A takeover left one frame without an outcome at either client

- **Found by:** An independent test of the endpoint fixes.
- **Symptom:** 2 of 25 takeovers skipped a frame, which only the desktop reported.
- **Cause:** The desktop ignored a gateway's refusal that arrived before the epoch had ended.
- **Fix:** A refusal at any time in the epoch moves the successor's first index.
- **Cost:** None.
- **Test:** `DesktopSessionTest.NewClientBeginsAtFrameThatTheGatewayRefused`.
- **Related:** [Frames that were sent to an offline predecessor](offline-client-lacks-last-outcomes.md).
