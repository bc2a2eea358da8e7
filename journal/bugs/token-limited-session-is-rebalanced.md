# A session that only its token limited was moved for load

- **Found by:** An independent check of a recorded load.
- **Symptom:** A storm with `max_mbps` 4 moved with the cause `rebalance`, and had 4 Mbps before and after.
- **Cause:** `MovePlanner::plan_move` compared the share with the link's rate, and not with the token's limit. It also asked the
  destination for room for the whole offered rate.
- **Fix:** The token's limit bounds both.
- **Cost:** None.
- **Tests:** `MovePlannerTest.SessionThatOnlyItsTokenLimitsStays`, `MovePlannerTest.SessionNeedsRoomOnlyForItsTokenLimit`.
