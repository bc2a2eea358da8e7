# `keyframe_too_large` was false beside a download

- **Found by:** The list of known bugs (K11).
- **Symptom:** 45 of 400 simulated links of 20 to 80 Mbps, with 1 to 3 downloads and an encoder that ignores budgets,
  had a false verdict.
- **Cause:** Any paced train that met a queue bounded the link from above, even if the queue was a download's.
- **Fix:** `DelayEstimator` recognizes other traffic by datagrams that wait although all earlier ones had left the link.
  While it does, the link has no upper bound.
- **Cost:** Beside other traffic, a keyframe that truly is too large is lost as `deadline_expired`.
- **Test:** `OverloadTest.KeyframeIsNotCalledTooLargeBesideDownloadsInShortQueue`.
- **Failed attempts:** No verdict for 10 s after a foreign queue of 5 ms lost the true verdict after a fade, whose own
  queue looks foreign at first. The fastest interval between two queued arrivals was only the flow's own pacing rate.
