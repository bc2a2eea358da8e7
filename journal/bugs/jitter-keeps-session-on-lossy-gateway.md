# Jitter kept a session on a lossy gateway

- **Found by:** An independent check of recorded traffic.
- **Symptom:** With 6 ms of jitter at the desktop, sessions stayed on a gateway that lost 12% on ingest.
- **Cause:** The standby's stream test took each echo that was 8 ms late for a loss, and had no end.
- **Fix:** The test also passes after 800 ms without a stall. A standby reports the loss that its kernel counts on that
  stream, which jitter cannot cause.
- **Cost:** With jitter, the move takes 0.4 s longer than without.
- **Test:** `StreamTesterTest.JitterDelaysThePassAndStallsPreventIt`.
