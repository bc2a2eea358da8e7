# `is_tunnelled` was false at first behind a proxy

- **Found by:** independent test of the C API.
- **Symptom:** It stayed false for up to 0.31 s after the first frame.
- **Cause:** `TunnelSelector` waited for a UDP answer, although the driver had no UDP socket.
- **Fix:** A tunnelled answer before any trial selects the tunnel.
- **Cost:** None.
- **Test:** `TunnelSelectorTest.SelectsTunnelThatAnswersBeforeAnyTrial`.
