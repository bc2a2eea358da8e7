# `keyframe_too_large` can be false beside a download

- **Found by:** The list of known bugs (K11).
- **Symptom:** 45 of 400 simulated links of 20 to 80 Mbps, with 1 to 3 downloads and an encoder that ignores budgets,
  had a false verdict.
- **Cause:** Beside the downloads, the estimate and its upper bound fall to 4 to 10 Mbps.
- **Fix:** None. It needs a better estimate.
- **Test:** `OverloadTest.KnownBugKeyframeIsCalledTooLargeBesideDownloadsInShortQueue`.
- **Rejected:** No verdict for 10 s after a foreign queue of 5 ms and two datagrams. That left 8 of the 45, and kept the
  verdicts on steady slow links. It lost the true verdict after a fade, which
  `AccessLinkTest.ReportsKeyframeThatCannotCrossFadedLinkAsTooLarge` requires.
