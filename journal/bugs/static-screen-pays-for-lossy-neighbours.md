# A static screen is probed for the loss of other links

- **Found by:** An independent check of recorded traffic.
- **Symptom:** Beside two links with 3% loss, a static screen gets about 100 kbps.
- **Cause:** From reading: the noise of a mean of 3% reaches the 4% that starts a comparison, in which every client
  takes part.
- **Fix:** None. A clean client's probes are the evidence that the loss is not the gateway's, and those that fit 20 kbps
  are too few for a verdict within 3 s.
- **Test:** `StaticProbeTest.StaysWithin20KbpsBesideLossyLinks` is expected to fail.
