# A lost feedback made a flow take its own queue for other traffic

- **Found by:** `RandomLinkTest`, with more seeds than the suite runs.
- **Symptom:** A backlogged flow fell to 85% of an unshared lossy link, for seconds.
- **Cause:** The repetition of a lost feedback covers its datagrams without arrival times. The rate controller never
  saw their bytes, so it cut the share limit for their queue.
- **Fix:** The next sample includes them, as it does after any other lost feedback.
- **Cost:** None.
- **Test:** `SentHistoryTest.NextSampleIncludesDatagramsOfLostAndRepeatedFeedback`.
- **Failed attempt:** Carrying a lone message too changed which probe trains are repeated, and one seeded link was
  underestimated.
