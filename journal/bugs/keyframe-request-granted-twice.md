# One keyframe request cost two keyframes

- **Found by:** An independent test of the endpoint fixes.
- **Symptom:** 5 requests got 11 grants from an encoder with 30 ms of latency. No frame was lost.
- **Cause:** [The rule for keyframes in transit](monitor-keyframe-cancels-request.md) rejected an answer that was
  captured before the request.
- **Fix:** Before such a keyframe the desktop sends `GrantAnswer`, with its next index at the grant. Keyframes from that
  index on end a request that preceded them all.
- **Cost:** One small message for each such grant. If it is lost, or the desktop has release 0.2.0, a second grant follows.
- **Test:** `SessionLifecycleTest.GrantedKeyframeAnswersRequestThatFollowsItsCapture`.
- **Rejected:** Judging by the arrival time. A large keyframe in transit can take longer than a round trip.
