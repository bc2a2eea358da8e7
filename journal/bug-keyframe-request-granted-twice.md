# One keyframe request can cost two keyframes

- **Found by:** An independent test of the endpoint fixes.
- **Symptom:** 5 requests got 11 grants from an encoder with 30 ms of latency. No frame was lost.
- **Cause:** By the code, [the rule for keyframes in transit](bug-monitor-keyframe-cancels-request.md) rejects an answer
  that was captured before the request.
- **Fix:** None yet. The rule stays, because a monitor that never recovers is worse.
- **Test:** None yet.
