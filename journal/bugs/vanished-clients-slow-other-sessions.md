# Vanished clients lowered the other sessions' rates

- **Found by:** An independent check of a recorded load.
- **Symptom:** During the outage of three light clients, a fourth session fell from 15 to under 10 Mbps, with half of the uplink idle.
- **Cause:** A flow at its in-flight limit still counted its frames as demand and backlog. Each expiry caused a grant, so that
  demand grew, and the grants used the gateway's budget for keyframes.
- **Fix:** A path is stalled when its feedback is 500 ms overdue and it is at its in-flight limit or has sent no fragment for
  150 ms. Its flow then has no demand, no backlogged weight and no grants, and is no load for balancing.
  Its own target and forecast keep the share from before the outage.
- **Cost:** After such an outage, the recovery frame is granted at the first feedback, and is not already queued. Three
  simulated clients that pause together for 0.9 s on a full uplink resume after a mean of 135 ms, up from 80 ms.
- **Failed attempt:** Without the kept share, each of them reserved a keyframe for the whole uplink, and the mean was 210 ms.
- **Test:** `ClientOutageTest.LeavesShareAndGrantsToOtherSessionsUntilItEnds`.
